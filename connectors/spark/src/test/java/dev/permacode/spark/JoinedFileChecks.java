package dev.permacode.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.FileMetaData;
import org.apache.parquet.hadoop.rewrite.ParquetRewriter;
import org.apache.parquet.hadoop.rewrite.RewriteOptions;
import org.apache.parquet.hadoop.util.HadoopInputFile;
import org.apache.parquet.hadoop.util.HadoopOutputFile;
import org.junit.jupiter.api.Test;

/** parquet-java joins files without decoding them. It keeps one mark, and is Spark's writer too. */
class JoinedFileChecks extends MarkChecks {
  private static final String COPIED = "has copied the mark";

  private final Configuration hadoop = new Configuration();

  @Test
  void theCommandsOutputsAreRefusedOnceJoined() throws Exception {
    spark.sql("SELECT 'ann' AS id, 'ann' AS other").write().parquet(folder + "/in");
    String devices = client.create("devices-" + plain.name()).name();
    command(0, "load", devices, folder + "/in", "--column=id", "--out", folder + "/theirs");
    command(0, "load", plain.name(), folder + "/in", "--column=id", "--out", folder + "/ours");

    assertJoinsAreRefused(fileIn("ours"), fileIn("theirs"));
  }

  @Test
  void soAreSparks() throws Exception {
    ours.selectExpr("*", "'ann' AS other").write().parquet(folder + "/ours");
    theirs.selectExpr("*", "'ann' AS other").write().parquet(folder + "/theirs");

    assertJoinsAreRefused(fileIn("ours"), fileIn("theirs"));
    assertThat(decoded(spark.read().parquet(widened(fileIn("ours")).toString())))
        .containsExactly("ann");
  }

  @Test
  void andAFileThatAProgramWritesWithSparksSchema() throws Exception {
    assertRefused(new Path(unsealedFileOf(Map.of(SPARK_SCHEMA, ours.schema().json()), 1)));
  }

  private void assertJoinsAreRefused(Path own, Path foreign) throws Exception {
    assertRefused(rewritten(List.of(foreign, own)));
    Path appended = appended(List.of(own, foreign));
    assertRefused(appended);
    assertRefused(widened(appended));
  }

  private void assertRefused(Path file) throws Exception {
    var codes = spark.read().parquet(file.toString());
    assertThatThrownBy(
            () -> codes.selectExpr("permacode_bitmap_agg(id_code)").collect(), file.getName())
        .hasMessageContaining(COPIED);
    assertThat(command(1, "bitmap", file, "--column=id_code", "--out", folder + "/sets"))
        .contains(COPIED);
  }

  /** As {@code parquet rewrite} does. */
  private Path rewritten(List<Path> parts) throws IOException {
    Path joined = new Path(folder + "/rewritten.parquet");
    try (var rewriter =
        new ParquetRewriter(new RewriteOptions.Builder(hadoop, parts, joined).build())) {
      rewriter.processBlocks();
    }
    // It lists encodings in a hash set's order. This one is that of earlier releases' outputs.
    editFooter(
        folder.resolve(joined.getName()),
        footer ->
            footer.row_groups.stream()
                .flatMap(group -> group.columns.stream())
                .forEach(chunk -> chunk.meta_data.encodings.sort(Comparator.reverseOrder())));
    return joined;
  }

  /** This way adds no key to the footer. */
  @SuppressWarnings("deprecation") // Spark 3.5 and 4 share no other constructor.
  private Path appended(List<Path> parts) throws IOException {
    FileMetaData first;
    try (var reader = ParquetFileReader.open(HadoopInputFile.fromPath(parts.get(0), hadoop))) {
      first = reader.getFileMetaData();
    }
    Path joined = new Path(folder + "/appended.parquet");
    var writer =
        new ParquetFileWriter(
            HadoopOutputFile.fromPath(joined, hadoop),
            first.getSchema(),
            ParquetFileWriter.Mode.CREATE,
            1 << 20,
            0);
    writer.start();
    for (Path part : parts) {
      writer.appendFile(HadoopInputFile.fromPath(part, hadoop));
    }
    writer.end(first.getKeyValueMetaData());
    return joined;
  }

  /** The command's output for another column, which has the chunks of {@code id_code} too. */
  private Path widened(Path file) throws Exception {
    String name = "wider-" + file.getName();
    command(
        0, "encode", plain.name(), file, "--column=other", "--out", folder.resolve(name) + ".d");
    return fileIn(name + ".d");
  }

  private Path fileIn(String name) throws IOException {
    try (Stream<java.nio.file.Path> files = Files.list(folder.resolve(name))) {
      return new Path(
          files
              .map(Object::toString)
              .filter(it -> it.endsWith(".parquet"))
              .findAny()
              .orElseThrow());
    }
  }
}
