package dev.permacode.spark.plan;

import dev.permacode.core.PermacodeException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.catalyst.expressions.XXH64;
import org.apache.spark.unsafe.types.UTF8String;
import org.apache.spark.util.SerializableConfiguration;

/**
 * The files whose marks were read, for tasks to check that they still are those. Spark reads files
 * by name, and may run one RDD many times. Each task gets a copy, so it keeps hashes.
 */
public final class InspectedFiles implements Serializable {
  private static final long serialVersionUID = 1L;

  /** A Parquet file ends in its footer's length and four letters. */
  private static final int BYTES_AFTER_FOOTER = 8;

  /** Hashes of a file's path: alone, with its length and time, and with its footer. */
  public record Stamp(long path, long status, long footer) implements Serializable {
    public static Stamp of(FileSystem files, Path path, FileStatus own) throws IOException {
      long name = hash(path, 0);
      return new Stamp(
          name,
          hashOfStatus(path, own.getLen(), own.getModificationTime()),
          XXH64.hashUTF8String(UTF8String.fromBytes(footerOf(files, own)), name));
    }
  }

  private final Broadcast<SerializableConfiguration> hadoop;
  private final long[] hashes;

  public InspectedFiles(Broadcast<SerializableConfiguration> hadoop, List<Stamp> files) {
    this.hadoop = hadoop;
    hashes =
        files.stream()
            .flatMapToLong(it -> LongStream.of(it.path, it.status, it.footer))
            .sorted()
            .toArray();
  }

  /** The times that a file may give of itself. Some stores have milliseconds only in listings. */
  public static LongStream ownTimes(long listedMillis) {
    return LongStream.of(listedMillis, listedMillis / 1000 * 1000);
  }

  private static long hash(Path path, long seed) {
    return XXH64.hashUTF8String(UTF8String.fromString(path.toString()), seed);
  }

  private static long hashOfStatus(Path path, long bytes, long millis) {
    return hash(path, XXH64.hashLong(bytes, millis));
  }

  /** It is empty if the file does not end as Parquet does. */
  public static byte[] footerOf(FileSystem files, FileStatus file) throws IOException {
    long end = file.getLen() - BYTES_AFTER_FOOTER;
    if (end < 0) {
      return new byte[0];
    }
    try (FSDataInputStream in = files.open(file.getPath())) {
      in.seek(end);
      int length = Integer.reverseBytes(in.readInt());
      byte[] footer = new byte[in.read() == 'P' && length > 0 && length <= end ? length : 0];
      in.readFully(end - footer.length, footer);
      return footer;
    }
  }

  private Stream<Path> among(String... paths) {
    return Stream.of(paths).map(Path::new).filter(path -> has(hash(path, 0)));
  }

  /** Call it after their rows were read, so that none can be replaced in between. */
  void checkFooters(String... paths) {
    among(paths).parallel().forEach(this::checkFooter);
  }

  private void checkFooter(Path path) {
    try {
      FileSystem files = path.getFileSystem(hadoop.value().value());
      Stamp now = Stamp.of(files, path, files.getFileStatus(path));
      if (!has(now.status) || !has(now.footer)) {
        throw changed(path);
      }
    } catch (IOException e) {
      throw failure(path, e);
    }
  }

  /** One that is gone may have been replaced, and read, before it went. */
  private static RuntimeException failure(Path path, IOException cause) {
    return cause instanceof FileNotFoundException ? changed(path) : new UncheckedIOException(cause);
  }

  private static PermacodeException changed(Path path) {
    return PermacodeException.invalid(
        path
            + " has changed since its mark was checked, so its codes may be another dictionary's."
            + " Read it into a new frame.");
  }

  private boolean has(long hash) {
    return Arrays.binarySearch(hashes, hash) >= 0;
  }
}
