package dev.permacode.spark.plan;

import static java.util.stream.Collectors.groupingBy;

import dev.permacode.core.PermacodeException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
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

  private final Broadcast<SerializableConfiguration> hadoop;
  private final long[] paths;
  private final long[] pathsWithTimes;

  /** Each folder, or its file if that is the only one. */
  private final String[] places;

  /** {@code times} has each file's own time of writing, and not a listing's. */
  public InspectedFiles(Broadcast<SerializableConfiguration> hadoop, Map<String, Long> times) {
    this.hadoop = hadoop;
    paths = times.keySet().stream().mapToLong(path -> hash(path, 0)).sorted().toArray();
    pathsWithTimes =
        times.entrySet().stream()
            .mapToLong(it -> hash(it.getKey(), it.getValue()))
            .sorted()
            .toArray();
    places =
        times.keySet().stream()
            .collect(groupingBy(path -> new Path(path).getParent().toString()))
            .entrySet()
            .stream()
            .map(it -> it.getValue().size() == 1 ? it.getValue().get(0) : it.getKey())
            .toArray(String[]::new);
  }

  /** The times that a file may give of itself. Some stores have milliseconds only in listings. */
  public static LongStream ownTimes(long listedMillis) {
    return LongStream.of(listedMillis, listedMillis / 1000 * 1000);
  }

  private static long hash(String path, long millis) {
    return XXH64.hashUTF8String(UTF8String.fromString(path), millis);
  }

  /** Rows that were shuffled or cached don't tell their file, so a job's tasks share all out. */
  void checkShare(int partition, int partitions) {
    IntStream.iterate(partition, place -> place < places.length, place -> place + partitions)
        .forEach(place -> check(new Path(places[place])));
  }

  /** Of a file that is open already, so that it can't be replaced after the check. */
  void checkSource(SourceFile file) {
    try {
      Path path = new Path(new URI(file.path().toString()));
      if (has(paths, path, 0)) {
        check(path);
      }
    } catch (URISyntaxException notEscaped) {
      // An RDD of Hadoop's named it. A scan of Parquet escapes its paths.
    }
  }

  private void check(Path place) {
    try {
      FileSystem files = place.getFileSystem(hadoop.value().value());
      FileStatus status = files.getFileStatus(place);
      if (status.isDirectory()) {
        Arrays.stream(files.listStatus(place)).forEach(this::check);
      } else {
        check(status);
      }
    } catch (FileNotFoundException gone) {
      // It gives no new rows.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void check(FileStatus file) {
    Path path = file.getPath();
    if (has(paths, path, 0)
        && ownTimes(file.getModificationTime())
            .noneMatch(time -> has(pathsWithTimes, path, time))) {
      throw PermacodeException.invalid(
          path
              + " has changed since its mark was checked, so its codes may be another dictionary's."
              + " Read it into a new frame.");
    }
  }

  private static boolean has(long[] hashes, Path path, long millis) {
    return Arrays.binarySearch(hashes, hash(path.toString(), millis)) >= 0;
  }
}
