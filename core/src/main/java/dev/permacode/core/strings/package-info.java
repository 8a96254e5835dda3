/**
 * Batches of strings, and their hashing, sorting and packing. These are a load's innermost loops.
 *
 * <p>{@link Strings} is a plain batch. {@link Shapes} turns each string into a shorter key, and a
 * {@link PackedBlock} holds keys in the form that they have both on the wire and on disk.
 */
package dev.permacode.core.strings;
