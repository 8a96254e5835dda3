package dev.permacode.store;

import dev.permacode.core.PermacodeException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ServiceLoader;
import java.util.regex.Pattern;

/** Reads what a user gave as a path. A URL is never taken for a local folder. */
public final class Locations {
  /** With one slash too: Python's and Java's path classes turn s3://lake into s3:/lake. */
  private static final Pattern URL = Pattern.compile("[A-Za-z][A-Za-z0-9+.:_-]*:/");

  public static final String S3 = "s3://";

  private static final String TABLE = "iceberg:/";

  /** S3, whose module is on the class path only of the processes that need it. */
  public interface Buckets {
    /** It asks nothing of the store. */
    Location at(String url);

    /** Gets its code loaded and compiled, against a stand-in. It takes a few seconds. */
    void warmUp() throws IOException;
  }

  private static final class Loaded {
    static final Buckets BUCKETS = ServiceLoader.load(Buckets.class).findFirst().orElseThrow();
  }

  private Locations() {}

  /** A local path, or {@code s3://BUCKET/PREFIX}. */
  public static Location of(String text) {
    return of(text, Path.of(""));
  }

  /** The same, where relative paths start at {@code folder}. */
  public static Location of(String text, Path folder) {
    return text.startsWith(S3)
        ? Loaded.BUCKETS.at(text)
        : LocalFile.from(folder, path(text, "local, or start with " + S3));
  }

  /** Whether it is meant as an Iceberg table's name, even if that is misspelled. */
  public static boolean namesATable(String text) {
    return text.regionMatches(true, 0, TABLE, 0, TABLE.length());
  }

  /** For a resident process. */
  public static void warmUpS3() throws IOException {
    Loaded.BUCKETS.warmUp();
  }

  /** A name from which {@link #of} makes this location in any process. */
  public static String fullName(Location location) {
    return location instanceof LocalFile file
        ? file.path().toAbsolutePath().toString()
        : location.toString();
  }

  /** For what must be on a mounted file system. */
  public static Path localPath(String text) {
    return path(text, "a local file or folder");
  }

  private static Path path(String text, String allowed) {
    if (URL.matcher(text).lookingAt()) {
      throw PermacodeException.invalid(
          "%s is a URL, and this path must be %s. If that is a local name, put ./ before it."
              .formatted(text, allowed));
    }
    return Path.of(text);
  }
}
