package dev.permacode.formats;

import dev.permacode.core.PermacodeException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;

/** An input file as it was when first seen, and the errors that name it. */
public final class Source {
  private final Path path;
  private final String name;
  private final BasicFileAttributes firstSeen;

  public Source(Path path) {
    this(path, path.toString());
  }

  /** A file whose format and messages go by another name, such as a copy of standard input. */
  public Source(Path path, String name) {
    this.path = path;
    this.name = name;
    firstSeen = attributes();
    if (!firstSeen.isRegularFile()) {
      throw invalid("it is not a regular file. To read from a pipe, use - for standard input.");
    }
  }

  public Path path() {
    return path;
  }

  public String name() {
    return name;
  }

  public long sizeBytes() {
    return firstSeen.size();
  }

  /** Fails if the file was written to or replaced. Call it after reading. */
  public void checkUnchanged() {
    BasicFileAttributes now = attributes();
    if (now.size() != firstSeen.size()
        || !now.lastModifiedTime().equals(firstSeen.lastModifiedTime())
        || !Objects.equals(now.fileKey(), firstSeen.fileKey())) {
      throw changed();
    }
  }

  public PermacodeException changed() {
    return invalid("it changed while it was being read. Try again once nothing is writing to it.");
  }

  /** An error about the whole file. The problem is a sentence that starts in lower case. */
  public PermacodeException invalid(String problem) {
    return PermacodeException.invalid(name + ": " + problem);
  }

  /** An error at a place in the file, such as "row 7". */
  public PermacodeException invalid(String place, String problem) {
    return PermacodeException.invalid(name + ", " + place + ": " + problem);
  }

  public PermacodeException unreadable(IOException cause) {
    String reason =
        switch (cause) {
          case NoSuchFileException _ -> "there is no such file";
          case AccessDeniedException _ -> "permission is denied";
          default -> Objects.requireNonNullElse(cause.getMessage(), cause.toString());
        };
    return new PermacodeException(
        PermacodeException.Kind.INVALID, name + " can't be read: " + reason + ".", cause);
  }

  private BasicFileAttributes attributes() {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class);
    } catch (IOException e) {
      throw unreadable(e);
    }
  }
}
