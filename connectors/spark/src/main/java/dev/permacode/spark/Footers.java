package dev.permacode.spark;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.permacode.client.Mark;
import dev.permacode.spark.plan.Provenance;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.Serializable;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

/** Reads a column's mark from each Parquet file of a scan, since Spark looks at one at most. */
record Footers(SerializableConfiguration hadoop, String column, boolean ignoreCorruptFiles)
    implements Serializable {
  private static final String SPARK_SCHEMA_KEY = "org.apache.spark.sql.parquet.row.metadata";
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
      markIn(footer(new Path(file))).ifPresent(mark -> marks.putIfAbsent(mark, file));
    }
    return marks;
  }

  /** The command writes a key for the column, and Spark writes its whole schema. */
  private Optional<Mark> markIn(Map<String, String> footer) throws IOException {
    String own = footer.get(Mark.KEY + "." + column);
    if (own != null) {
      return Optional.of(Mark.parse(own));
    }
    for (JsonNode field :
        JSON.readTree(footer.getOrDefault(SPARK_SCHEMA_KEY, "{}")).path("fields")) {
      if (field.path("name").asText().equalsIgnoreCase(column)) {
        return Marks.in(key -> Optional.ofNullable(field.path("metadata").path(key).textValue()));
      }
    }
    return Optional.empty();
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
