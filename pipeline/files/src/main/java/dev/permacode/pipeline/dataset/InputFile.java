package dev.permacode.pipeline.dataset;

import dev.permacode.formats.Source;
import dev.permacode.store.Location;
import org.jspecify.annotations.Nullable;

/**
 * A file to read.
 *
 * @param name relative to the PATH that it was found by. Its output takes this name.
 * @param real where it really is, or null for a copy of standard input
 * @param listed what its dataset says of it, if anything
 */
public record InputFile(
    String name, Source source, @Nullable Location real, @Nullable FileRecord listed) {

  /** The name says what format it has. */
  public static InputFile piped(String name, Location copy) {
    return new InputFile(name, new Source(copy, name), null, null);
  }

  public InputFile renamed(String outputName) {
    return new InputFile(outputName, source, real, listed);
  }
}
