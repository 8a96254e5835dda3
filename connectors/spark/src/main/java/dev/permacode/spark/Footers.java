package dev.permacode.spark;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.permacode.client.Mark;
import dev.permacode.core.MarkKeys;
import dev.permacode.core.PermacodeException;
import dev.permacode.spark.plan.Scan;
import java.io.ByteArrayInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.Serializable;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.vector.ipc.ReadChannel;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.parquet.HadoopReadOptions;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.hadoop.util.HadoopInputFile;
import org.apache.spark.SparkContext;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.util.SerializableConfiguration;
import org.jspecify.annotations.Nullable;

/** Reads a column's mark from each Parquet file of a scan, since Spark looks at one at most. */
record Footers(
    SerializableConfiguration hadoop, String column, boolean ignoreCorruptFiles, boolean wereRead)
    implements Serializable {
  private static final String SPARK_SCHEMA_KEY = "org.apache.spark.sql.parquet.row.metadata";
  private static final String ARROW_SCHEMA_KEY = "ARROW:schema";
  private static final ObjectMapper JSON = new ObjectMapper();

  /**
   * A mark, and a file that has it.
   *
   * @param highestCode of those that the mark must vouch for, or 0, or {@link #UNSEEN}
   */
  record Finding(Mark mark, String file, long highestCode) implements Serializable {
    /** Nothing is known of the codes, not even that they all had this mark. */
    static final long UNSEEN = -1;

    boolean isUnseen() {
      return highestCode == UNSEEN;
    }

    boolean isBeyondItsMark() {
      return highestCode > mark.vouchesUpTo();
    }

    Finding orHigher(Finding other) {
      return other.highestCode > highestCode ? other : this;
    }
  }

  /** One finding for each mark and task, and whether every file was read. */
  record Survey(List<Finding> marks, boolean isWhole) implements Serializable {}

  /** Runs a job. */
  static List<Finding> marks(String column, Scan.Files files) {
    return survey(column, files, false).marks;
  }

  /** Runs a job. */
  static Survey survey(String column, Scan.Files files, boolean mayPassOverFailures) {
    Footers footers =
        new Footers(
            new SerializableConfiguration(files.hadoop()),
            column,
            files.ignoreCorrupt(),
            files.wereRead());
    JavaSparkContext context = JavaSparkContext.fromSparkContext(SparkContext.getOrCreate());
    int tasks = Math.max(1, Math.min(files.paths().size(), context.defaultParallelism()));
    JavaRDD<Survey> found =
        context
            .parallelize(files.paths(), tasks)
            .mapPartitions(some -> List.of(footers.findIn(some, mayPassOverFailures)).iterator());
    List<Survey> parts = Jobs.collect(found, IntStream.range(0, tasks).toArray());
    return new Survey(
        parts.stream().flatMap(part -> part.marks.stream()).toList(),
        parts.stream().allMatch(Survey::isWhole));
  }

  private Survey findIn(Iterator<Scan.Listed> files, boolean mayPassOverFailures)
      throws IOException {
    Map<Mark, Finding> findings = new LinkedHashMap<>();
    boolean isWhole = true;
    while (files.hasNext()) {
      Scan.Listed file = files.next();
      try {
        findIn(file).forEach(found -> findings.merge(found.mark, found, Finding::orHigher));
      } catch (IOException | RuntimeException unreadable) {
        // A mark that is damaged still shows that the column holds codes.
        if (!mayPassOverFailures || unreadable instanceof PermacodeException) {
          throw unreadable;
        }
        isWhole = false;
      }
    }
    return new Survey(new ArrayList<>(findings.values()), isWhole);
  }

  private List<Finding> findIn(Scan.Listed listed) throws IOException {
    String file = listed.path();
    try (ParquetFileReader reader = open(listed)) {
      if (reader == null) {
        return List.of();
      }
      List<Mark> marks = marksIn(keysOf(reader.getFooter()));
      Mark latest = Mark.latest(marks).orElse(null);
      long highest = latest == null ? 0 : highestIn(reader, latest);
      return marks.stream()
          .map(mark -> new Finding(mark, file, mark.equals(latest) ? highest : 0))
          .toList();
    }
  }

  private long highestIn(ParquetFileReader reader, Mark mark) throws IOException {
    try {
      // An array may hold other numbers beside its codes, so only a mark of no code limits it.
      return HighestCode.in(reader, column, mark.vouchesUpTo() == 0);
    } catch (IOException | RuntimeException unreadable) {
      if (!ignoreCorruptFiles) {
        throw unreadable;
      }
      return 0;
    }
  }

  private List<Mark> marksIn(Map<String, String> footer) throws IOException {
    Map<String, String> arrows = arrowsMetadata(footer.get(ARROW_SCHEMA_KEY));
    Map<String, String> sparks = sparksMetadata(footer.getOrDefault(SPARK_SCHEMA_KEY, "{}"));
    return MarkKeys.findAll(
            column,
            key -> Stream.ofNullable(footer.get(key)),
            key -> Stream.of(arrows, sparks).flatMap(own -> Stream.ofNullable(own.get(key))))
        .stream()
        .map(Mark::parse)
        .toList();
  }

  private Map<String, String> sparksMetadata(String schema) throws IOException {
    Map<String, String> own = new HashMap<>();
    for (JsonNode field : JSON.readTree(schema).path("fields")) {
      if (field.path("name").asText().equalsIgnoreCase(column)) {
        JsonNode metadata = field.path("metadata");
        metadata.fieldNames().forEachRemaining(key -> own.put(key, metadata.get(key).asText()));
      }
    }
    return own;
  }

  private Map<String, String> arrowsMetadata(@Nullable String base64) {
    Map<String, String> own = new HashMap<>();
    if (base64 != null) {
      try (ReadChannel in =
          new ReadChannel(
              Channels.newChannel(new ByteArrayInputStream(Base64.getDecoder().decode(base64))))) {
        MessageSerializer.deserializeSchema(in).getFields().stream()
            .filter(field -> field.getName().equalsIgnoreCase(column))
            .forEach(field -> own.putAll(field.getMetadata()));
      } catch (IOException | RuntimeException notUnderstood) {
        // Spark reads the file without that schema, which may be of a newer Arrow than its own.
      }
    }
    return own;
  }

  /** In any letter case, as Spark's columns are. */
  private static Map<String, String> keysOf(ParquetMetadata footer) {
    Map<String, String> keys = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    keys.putAll(footer.getFileMetaData().getKeyValueMetaData());
    return keys;
  }

  private @Nullable ParquetFileReader open(Scan.Listed listed) throws IOException {
    Path file = new Path(listed.path());
    ParquetReadOptions options = HadoopReadOptions.builder(hadoop.value(), file).build();
    try {
      FileStatus status = file.getFileSystem(hadoop.value()).getFileStatus(file);
      if (!wereRead || status.getModificationTime() == listed.writtenMillis()) {
        return ParquetFileReader.open(HadoopInputFile.fromStatus(status, hadoop.value()), options);
      }
    } catch (FileNotFoundException gone) {
      // Its rows may be cached. If they are not, the scan fails or skips it, as it is set to.
    } catch (IOException | RuntimeException unreadable) {
      if (!ignoreCorruptFiles) {
        throw unreadable;
      }
    }
    return null;
  }
}
