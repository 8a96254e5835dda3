/**
 * The plugin for Trino, which starts at {@link PermacodePlugin}. {@link Scalars} and {@link
 * Aggregates} are the functions on bitmaps. {@link DictionaryConnector} shows each dictionary as a
 * table: {@link DictionaryMetadata} pins its version on the coordinator and turns joins and
 * conditions into keys, and {@link DictionaryRows} looks those up on the workers.
 */
package dev.permacode.trino;
