package dev.permacode.formats;

import dev.permacode.core.PermacodeException;
import dev.permacode.store.FileReplacedException;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import dev.permacode.store.ReadOnlyChannel;
import java.io.IOException;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An input file as it was when first seen, and the errors that name it. */
public final class Source {
  /** The bytes from {@code start} until just before {@code end}. */
  public record Range(long start, long end) {}

  private static final int SMALL_BYTES = 1 << 20;

  private final Location location;
  private final String name;
  private final Location.Status firstSeen;
  private final BlockChecksums blocks;
  private final @Nullable TableFields fields;
  private @Nullable Object lastQuestion;
  private List<Range> lastAnswer = List.of();

  public Source(Path path) {
    this(new LocalFile(path), path.toString());
  }

  /** Its format and its messages go by the name, which need not be the location's. */
  public Source(Location location, String name) {
    this(location, name, null);
  }

  /** With what a listing has said of it, if one has. */
  public Source(Location location, String name, Location.@Nullable Status listed) {
    this(location, name, listed, null);
  }

  /** With its table's columns, if it is a file of one. */
  public Source(
      Location location,
      String name,
      Location.@Nullable Status listed,
      @Nullable TableFields fields) {
    this.fields = fields;
    this.location = location;
    this.name = name;
    firstSeen = listed == null ? status() : listed;
    if (firstSeen.kind() != Location.Kind.FILE) {
      throw invalid("it is not a regular file. To read from a pipe, use - for standard input.");
    }
    blocks = new BlockChecksums(this, firstSeen.sizeBytes());
  }

  public Location location() {
    return location;
  }

  public String name() {
    return name;
  }

  public @Nullable TableFields fields() {
    return fields;
  }

  public Location.Status firstSeen() {
    return firstSeen;
  }

  public long sizeBytes() {
    return firstSeen.sizeBytes();
  }

  /** Whether dozens such as it can be worked on at once. */
  public boolean isSmall() {
    return sizeBytes() <= SMALL_BYTES;
  }

  /** A read fails with {@link #changed} if it meets other bytes than any read before it did. */
  public ReadOnlyChannel open() {
    return blocks.open();
  }

  SeekableByteChannel openUnchecked() {
    try {
      return location.open(firstSeen);
    } catch (IOException e) {
      throw unreadable(e);
    }
  }

  /** What a search of the whole file finds, which its other columns then needn't repeat. */
  public synchronized List<Range> rangesFor(Object question, Supplier<List<Range>> search) {
    if (!question.equals(lastQuestion)) {
      lastAnswer = search.get();
      lastQuestion = question;
    }
    return lastAnswer;
  }

  /** Stands for the file's content, whatever its name. It costs no read of what has been read. */
  public long fingerprint() {
    return fingerprint(List.of(new Range(0, sizeBytes())));
  }

  /** The same, for some of the file and a little around it. */
  public long fingerprint(List<Range> ranges) {
    try {
      return blocks.fingerprint(ranges);
    } catch (IOException e) {
      throw unreadable(e);
    }
  }

  /** The checksums of what has been read, for another process's {@link #addSeen}. */
  public int[] seen() {
    return blocks.seen();
  }

  /**
   * Counts another process's reads of this file as its own, and so fails if they saw other bytes.
   */
  public void addSeen(int[] checksums) {
    blocks.addSeen(checksums);
  }

  /** Fails if the file was written to or replaced, even where it was read only once. */
  public void checkUnchanged() {
    try {
      if (location.changedUnderReaders(firstSeen)) {
        // One that has gone is refused as such.
        var _ = status();
        throw changed();
      }
    } catch (IOException e) {
      throw unreadable(e);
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
    if (cause instanceof FileReplacedException) {
      return changed();
    }
    String reason =
        switch (cause) {
          case NoSuchFileException _ -> "there is no such file";
          case AccessDeniedException _ -> "permission is denied";
          case FileSystemException e when e.getReason() != null -> e.getReason();
          default -> Objects.requireNonNullElse(cause.getMessage(), cause.toString());
        };
    return new PermacodeException(
        PermacodeException.Kind.INVALID, name + " can't be read: " + reason + ".", cause);
  }

  private Location.Status status() {
    try {
      Location.Status status = location.status();
      if (status == null) {
        throw new NoSuchFileException(name);
      }
      return status;
    } catch (IOException e) {
      throw unreadable(e);
    }
  }
}
