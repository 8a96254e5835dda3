package dev.permacode.pipeline.files;

import dev.permacode.client.Dictionary;
import dev.permacode.core.PermacodeException;

/**
 * The dictionary that some codes are from, and its latest version among them.
 *
 * @param folder one whose manifest says so
 */
public record Origin(String folder, String dictionary, String identity, long version) {
  /** Goes with any other. */
  static final Origin UNKNOWN = new Origin("", "", "", 0);

  /** Of these codes and the others together. Refuses two dictionaries. */
  Origin and(Origin other) {
    if (equals(UNKNOWN) || other.equals(UNKNOWN)) {
      return equals(UNKNOWN) ? other : this;
    } else if (!identity.equals(other.identity)) {
      throw PermacodeException.invalid(
          "%s and %s hold codes from different dictionaries: %s (identity %s) and %s (identity %s)."
                  .formatted(
                      folder, other.folder, dictionary, identity, other.dictionary, other.identity)
              + " Such codes can't be used together.");
    }
    return other.version > version ? other : this;
  }

  /** Refuses any other dictionary, even one of the same name. */
  public void checkIs(Dictionary wanted) {
    if (!equals(UNKNOWN) && !identity.equals(wanted.identity())) {
      throw PermacodeException.invalid(
          "%s holds codes from a different dictionary: %s (identity %s), not %s (identity %s)."
                  .formatted(folder, dictionary, identity, wanted.name(), wanted.identity())
              + " Use the dictionary and cluster that made them.");
    }
  }
}
