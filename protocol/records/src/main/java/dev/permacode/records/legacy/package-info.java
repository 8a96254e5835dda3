/** Reads the records of format 1, which had no tags. Nothing here writes. */
package dev.permacode.records.legacy;
