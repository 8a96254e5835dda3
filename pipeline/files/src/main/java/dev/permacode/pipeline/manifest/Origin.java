package dev.permacode.pipeline.manifest;

import dev.permacode.client.Mark;

/**
 * The dictionary, and the history of it, that some codes are from.
 *
 * @param dictionary its name, or empty if only a mark tells of it
 */
public record Origin(String dictionary, Mark mark) {
  /** Such as "out/a.csv (user_id)", for messages. */
  public String describe(String holder) {
    return dictionary.isEmpty() ? holder : holder + " (" + dictionary + ")";
  }
}
