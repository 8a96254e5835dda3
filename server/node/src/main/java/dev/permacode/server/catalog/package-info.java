/**
 * The replicated state: members, placement, open attempts and version records. Every voter applies
 * the same commands in the same order, so {@link CommandEffects} may depend on nothing but the
 * command and the {@link CatalogState}. Start at {@link Catalog}. {@link DictionaryState} has the
 * states of one dictionary, and their transitions.
 */
package dev.permacode.server.catalog;
