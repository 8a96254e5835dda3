package dev.permacode.backup;

import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;

/**
 * The version that was backed up, checked or restored.
 *
 * @param strings how many were read: for a backup, only the new ones
 * @param bytes how many were written to the backup, or read from it
 */
public record Summary(
    String dictionary, String identity, long version, long size, long strings, long bytes) {
  static Summary of(DictionarySpec spec, Head head, long strings, long bytes) {
    return new Summary(
        spec.name(), spec.originalIdentity(), head.version(), head.size(), strings, bytes);
  }
}
