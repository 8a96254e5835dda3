/**
 * A node's strings on disk. Files never change once they are written (R8).
 *
 * <p>A {@link Slab} is some of one shard's strings in code order, and a {@link PackFile} holds many
 * slabs. A shard's slabs form a {@link Chain}, whose digest must equal the catalog's before it can
 * prove a miss (R4). Start at {@link Holdings}, and at {@link Finder} for searches.
 */
package dev.permacode.storage;
