package dev.permacode.core.values;

/**
 * A reason to think that an input's bytes are not the values that its writer meant.
 *
 * @param source the file, partition or stream
 * @param place such as "row 7", or empty if the doubt is about the whole source
 * @param cause a sentence that starts in lower case
 * @param remedy a sentence that names the option, or the change to the input, that settles it
 */
public record Doubt(String source, String place, String cause, String remedy) {
  /** The doubt as an error's message. */
  @Override
  public String toString() {
    return source + (place.isEmpty() ? "" : ", " + place) + ": " + cause + " " + remedy;
  }
}
