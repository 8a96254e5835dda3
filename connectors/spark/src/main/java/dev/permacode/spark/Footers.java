package dev.permacode.spark;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.permacode.client.Mark;
import dev.permacode.core.MarkKeys;
import dev.permacode.spark.plan.Provenance;
import java.io.ByteArrayInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.Serializable;
import java.nio.channels.Channels;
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
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.parquet.HadoopReadOptions;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.format.converter.ParquetMetadataConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.util.HadoopInputFile;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.FileSourceOptions;
import org.apache.spark.sql.execution.datasources.FilePartition;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat;
import org.apache.spark.sql.types.IntegralType;
import org.apache.spark.util.SerializableConfiguration;
import org.jspecify.annotations.Nullable;

/** Reads a column's mark from each Parquet file of a scan, since Spark looks at one at most. */
record Footers(SerializableConfiguration hadoop, String column, boolean ignoreCorruptFiles)
    implements Serializable {
  private static final String SPARK_SCHEMA_KEY = "org.apache.spark.sql.parquet.row.metadata";
  private static final String ARROW_SCHEMA_KEY = "ARROW:schema";
  private static final ObjectMapper JSON = new ObjectMapper();

  /** Each mark, with a file that has it. Runs a job, if the column could hold codes. */
  static Map<Mark, String> marks(Provenance.Scan scan) {
    HadoopFsRelation table = scan.operator().relation();
    if (!(table.fileFormat() instanceof ParquetFileFormat)
        || !(scan.column().dataType() instanceof IntegralType)) {
      return Map.of();
    }
    SparkSession spark = table.sparkSession();
    Configuration hadoop = spark.sessionState().newHadoopConfWithOptions(table.options());
    Footers footers =
        new Footers(
            new SerializableConfiguration(hadoop),
            scan.column().name(),
            new FileSourceOptions(table.options()).ignoreCorruptFiles());
    List<Path> files =
        Stream.of(scan.operator().inputRDD().partitions())
            .flatMap(partition -> Stream.of(((FilePartition) partition).files()))
            .map(file -> file.toPath())
            .distinct()
            .toList();
    JavaSparkContext context = JavaSparkContext.fromSparkContext(spark.sparkContext());
    int tasks = Math.max(1, Math.min(files.size(), context.defaultParallelism()));
    JavaRDD<HashMap<Mark, String>> found =
        context
            .parallelize(files.stream().map(Path::toString).toList(), tasks)
            .mapPartitions(some -> List.of(footers.marksOf(some)).iterator());
    Map<Mark, String> marks = new LinkedHashMap<>();
    Jobs.collect(found, IntStream.range(0, tasks).toArray())
        .forEach(some -> some.forEach(marks::putIfAbsent));
    return marks;
  }

  @SuppressWarnings("NonApiType") // It must be Serializable.
  private HashMap<Mark, String> marksOf(Iterator<String> files) throws IOException {
    HashMap<Mark, String> marks = new HashMap<>();
    while (files.hasNext()) {
      String file = files.next();
      marksIn(footer(new Path(file))).forEach(mark -> marks.putIfAbsent(mark, file));
    }
    return marks;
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

  /** Its keys are in any letter case, as Spark's columns are. */
  private Map<String, String> footer(Path file) throws IOException {
    Map<String, String> footer = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    ParquetReadOptions options =
        HadoopReadOptions.builder(hadoop.value(), file)
            .withMetadataFilter(ParquetMetadataConverter.SKIP_ROW_GROUPS)
            .build();
    try (ParquetFileReader reader =
        ParquetFileReader.open(HadoopInputFile.fromPath(file, hadoop.value()), options)) {
      footer.putAll(reader.getFileMetaData().getKeyValueMetaData());
    } catch (FileNotFoundException gone) {
      // Its rows may be cached. If they are not, the scan fails or skips it, as it is set to.
    } catch (IOException | RuntimeException unreadable) {
      if (!ignoreCorruptFiles) {
        throw unreadable;
      }
    }
    return footer;
  }
}
