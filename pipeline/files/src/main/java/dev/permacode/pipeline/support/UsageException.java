package dev.permacode.pipeline.support;

/** The command line makes no sense, whatever the files and the cluster hold. */
public final class UsageException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public UsageException(String message) {
    super(message);
  }

  public static void check(boolean condition, String message) {
    if (!condition) {
      throw new UsageException(message);
    }
  }
}
