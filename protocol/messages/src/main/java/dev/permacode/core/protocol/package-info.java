/**
 * Every message between clients, nodes and the catalog. A {@link CatalogRequest} goes to a voter,
 * which {@link CatalogClient} finds, and a {@link NodeRequest} to a node that holds shards. Each
 * has a {@link Reply}, and any request may be repeated without harm.
 */
package dev.permacode.core.protocol;
