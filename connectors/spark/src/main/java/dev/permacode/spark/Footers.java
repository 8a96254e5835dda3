package dev.permacode.spark;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.permacode.client.Mark;
import dev.permacode.core.MarkKeys;
import dev.permacode.core.MarkSeals;
import dev.permacode.core.PermacodeException;
import dev.permacode.spark.plan.InspectedFiles;
import dev.permacode.spark.plan.InspectedFiles.Stamp;
import dev.permacode.spark.plan.ParquetFiles.Listed;
import dev.permacode.spark.plan.Provenance.Scan;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.Serializable;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.vector.ipc.ReadChannel;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.parquet.HadoopReadOptions;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.hadoop.util.HadoopInputFile;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.spark.SparkContext;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.util.SerializableConfiguration;
import org.jspecify.annotations.Nullable;
import scala.Tuple2;

/** Reads a column's mark from each Parquet file of a scan, since Spark looks at one at most. */
record Footers(SerializableConfiguration hadoop, String column, boolean checksCodes)
    implements Serializable {
  private static final String SPARK_SCHEMA_KEY = "org.apache.spark.sql.parquet.row.metadata";
  private static final String ARROW_SCHEMA_KEY = "ARROW:schema";
  private static final ObjectMapper JSON = new ObjectMapper();

  private record Found(Evidence evidence, List<Stamp> stamps) implements Serializable {}

  /** Runs a job. */
  static Evidence read(Scan scan) {
    return read(scan, true);
  }

  /** The same with no look at the cells, which may be bitmaps. */
  static Evidence readMarks(Scan scan) {
    return read(scan, false);
  }

  private static Evidence read(Scan scan, boolean checksCodes) {
    List<Listed> files = scan.files().list();
    Footers footers =
        new Footers(
            new SerializableConfiguration(scan.files().hadoop()), scan.column(), checksCodes);
    JavaSparkContext context = JavaSparkContext.fromSparkContext(SparkContext.getOrCreate());
    int tasks = Math.max(1, Math.min(files.size(), context.defaultParallelism()));
    JavaRDD<Found> found =
        context
            // Kryo can't write records.
            .parallelize(
                files.stream().map(it -> new Tuple2<>(it.path(), it.writtenMillis())).toList(),
                tasks)
            .map(file -> new Listed(file._1(), file._2()))
            .mapPartitions(some -> List.of(footers.findIn(some)).iterator());
    Evidence all = new Evidence();
    List<Stamp> stamps = new ArrayList<>();
    for (Found some : Jobs.collect(found, IntStream.range(0, tasks).toArray())) {
      all.add(some.evidence);
      stamps.addAll(some.stamps);
    }
    all.files().add(new InspectedFiles(context.broadcast(footers.hadoop), stamps));
    return all;
  }

  private Found findIn(Iterator<Listed> files) {
    Evidence all = new Evidence();
    List<Stamp> stamps = new ArrayList<>();
    TableLogs logs = new TableLogs(hadoop.value());
    files.forEachRemaining(
        file -> {
          Evidence own = new Evidence();
          try {
            Path path = new Path(file.path());
            FileSystem system = path.getFileSystem(hadoop.value());
            FileStatus status = system.getFileStatus(path);
            stamps.add(Stamp.of(system, path, status));
            Optional<String> caveat = caveatOf(file, status, logs, own);
            // Asked again, since the mark may be that of a file which came just now.
            long written = system.getFileStatus(path).getModificationTime();
            if (InspectedFiles.ownTimes(file.writtenMillis()).noneMatch(time -> time == written)) {
              // A cache or a finished stage may have the rows of the old one.
              own.caveats()
                  .add(
                      path
                          + " has changed after Spark listed it, and should be read into a new frame");
            }
            caveat.ifPresent(own.caveats()::add);
          } catch (PermacodeException damagedMark) {
            throw PermacodeException.invalid(file.path() + ": " + damagedMark.getMessage());
          } catch (IOException | RuntimeException unreadable) {
            // The scan may still get rows from it: out of a cache, or once the fault has passed.
            own.caveats().add("%s can't be read (%s)".formatted(file.path(), unreadable));
          }
          all.add(own);
        });
    return new Found(all, stamps);
  }

  /**
   * Nothing, if the file's marks vouch for all of its codes. It adds them to {@code found}, and
   * says there if they are copies.
   */
  private Optional<String> caveatOf(
      Listed listed, FileStatus status, TableLogs logs, Evidence found) throws IOException {
    Path file = new Path(listed.path());
    try (ParquetFileReader reader =
        ParquetFileReader.open(
            HadoopInputFile.fromStatus(status, hadoop.value()),
            HadoopReadOptions.builder(hadoop.value(), file).build())) {
      Comparator<String> names = orderOfNames(reader.getFooter());
      Map<String, String> footer = new TreeMap<>(names);
      footer.putAll(reader.getFileMetaData().getKeyValueMetaData());
      Predicate<String> isColumn = name -> names.compare(name, column) == 0;
      Map<String, String> arrows = arrowsMetadata(footer.get(ARROW_SCHEMA_KEY), isColumn);
      List<Mark> marks = marksIn(footer, arrows, isColumn);
      if (marks.isEmpty()) {
        return HighestCode.hasOnlyNulls(reader, column)
            ? Optional.empty()
            : Optional.of(file + " has no mark for them");
      }
      Optional<Path> log =
          footer.containsKey(MarkKeys.inTable(column)) ? Optional.empty() : logs.above(file);
      if (log.isPresent()) {
        found.marks().put(Mark.ofNoCode(marks.get(0).dictionary()), listed.path());
        return Optional.of(
            "%s is of a table that gives one mark to all of its files (see %s)"
                .formatted(file, log.get()));
      }
      marks.forEach(mark -> found.marks().put(mark, listed.path()));
      Mark latest = Mark.latest(marks).orElseThrow();
      long size = latest.vouchesUpTo();
      boolean readsCodes = checksCodes && !holdsSets(reader);
      long highest = readsCodes ? HighestCode.in(reader, column) : 0;
      boolean isDisowned =
          !readsCodes
              && latest.equals(Mark.ofNoCode(latest.dictionary()))
              && !HighestCode.hasOnlyNulls(reader, column);
      if (highest <= size && !isDisowned) {
        String mark = footer.get(MarkKeys.inTable(column));
        List<String> seals =
            Stream.of(footer.get(MarkSeals.inTable(column)), arrows.get(MarkSeals.KEY))
                .filter(Objects::nonNull)
                .toList();
        if (!FileSeals.isMarkOwn(file.getFileSystem(hadoop.value()), status, isColumn, mark)
            && (holdsSets(reader) || !FileSeals.fitCodes(seals, reader, isColumn))) {
          found.copies().add("another program has copied the mark of " + file);
        }
        return Optional.empty();
      }
      return Optional.of(
          size == 0
              ? "the mark of %s vouches for no code".formatted(file)
              : "the mark of %s is for codes up to %d, and it has %d"
                  .formatted(file, size, highest));
    }
  }

  private boolean holdsSets(ParquetFileReader reader) {
    return reader.getFileMetaData().getSchema().getFields().stream()
        .filter(field -> field.getName().equalsIgnoreCase(column))
        .allMatch(
            field ->
                field.isPrimitive()
                    && field.asPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.BINARY);
  }

  private List<Mark> marksIn(
      Map<String, String> footer, Map<String, String> arrows, Predicate<String> isColumn)
      throws IOException {
    Map<String, String> sparks =
        sparksMetadata(footer.getOrDefault(SPARK_SCHEMA_KEY, "{}"), isColumn);
    return MarkKeys.findAll(
            column,
            key -> Stream.ofNullable(footer.get(key)),
            key -> Stream.of(arrows, sparks).flatMap(own -> Stream.ofNullable(own.get(key))))
        .stream()
        .map(Mark::parse)
        .toList();
  }

  private static Map<String, String> sparksMetadata(String schema, Predicate<String> isColumn)
      throws IOException {
    Map<String, String> own = new HashMap<>();
    for (JsonNode field : JSON.readTree(schema).path("fields")) {
      if (isColumn.test(field.path("name").asText())) {
        JsonNode metadata = field.path("metadata");
        metadata.fieldNames().forEachRemaining(key -> own.put(key, metadata.get(key).asText()));
      }
    }
    return own;
  }

  private static Map<String, String> arrowsMetadata(
      @Nullable String base64, Predicate<String> isColumn) {
    Map<String, String> own = new HashMap<>();
    if (base64 != null) {
      try (ReadChannel in =
          new ReadChannel(
              Channels.newChannel(new ByteArrayInputStream(Base64.getDecoder().decode(base64))))) {
        MessageSerializer.deserializeSchema(in).getFields().stream()
            .filter(field -> isColumn.test(field.getName()))
            .forEach(field -> own.putAll(field.getMetadata()));
      } catch (IOException | RuntimeException notUnderstood) {
        // Spark reads the file without that schema, which may be of a newer Arrow than its own.
      }
    }
    return own;
  }

  /** Spark finds a column in any letter case, unless the file has it in several. */
  private Comparator<String> orderOfNames(ParquetMetadata footer) {
    long namesakes =
        footer.getFileMetaData().getSchema().getFields().stream()
            .filter(field -> field.getName().equalsIgnoreCase(column))
            .count();
    return namesakes > 1 ? Comparator.naturalOrder() : String.CASE_INSENSITIVE_ORDER;
  }
}
