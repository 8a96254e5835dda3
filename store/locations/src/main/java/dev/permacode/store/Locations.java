package dev.permacode.store;

import dev.permacode.core.PermacodeException;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Reads what a user gave as a path. A URL is never taken for a local folder. */
public final class Locations {
  /** With one slash too: Python's and Java's path classes turn s3://lake into s3:/lake. */
  private static final Pattern URL = Pattern.compile("[A-Za-z][A-Za-z0-9+.:_-]*:/");

  private Locations() {}

  public static Location of(String text) {
    return new LocalFile(localPath(text));
  }

  /** For what must be on a mounted file system. */
  public static Path localPath(String text) {
    if (URL.matcher(text).lookingAt()) {
      throw PermacodeException.invalid(
          "%s is a URL, and this must be a local file or folder. If that is its name, put ./ before it."
              .formatted(text));
    }
    return Path.of(text);
  }
}
