/**
 * Takes the chosen columns of files through a load, an encoder or a decoder. A {@link Pass} reads
 * them, and later writes each file again with its new column. {@link Provenance} says whose codes a
 * file holds.
 */
package dev.permacode.pipeline.columns;
