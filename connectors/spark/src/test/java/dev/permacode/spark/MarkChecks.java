package dev.permacode.spark;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.client.Mark;
import dev.permacode.core.Sha256;
import dev.permacode.core.strings.Strings;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.MetadataBuilder;
import org.apache.spark.sql.types.StructType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** What the checks of marks share: one code of our history, and the same of another. */
abstract class MarkChecks extends Checks {
  static final String FORKED = "different histories";
  static final String TO_VOUCH = "decode snapshot.vouch(frame, \"id_code\")";

  static final String SPARK_SCHEMA = "org.apache.spark.sql.parquet.row.metadata";

  @TempDir Path folder;
  SparkSnapshot snapshot;
  Dataset<Row> ours;
  Dataset<Row> theirs;

  @BeforeEach
  void loadAndFork() throws Exception {
    plain.load(Strings.of(List.of("ann")));
    snapshot = users().latest();
    ours = snapshot.encode(spark.sql("SELECT 'ann' AS id"), "id").select("id_code");
    theirs = marked(new Mark(plain.identity(), 1, 1, ",0000000000000007@1").toString(), 1);
  }

  /** A file of one code with this mark, as another session's Spark would have written it. */
  Dataset<Row> marked(String mark, long code) throws Exception {
    return marked(Mark.KEY, mark, code);
  }

  Dataset<Row> marked(String key, String text, long code) throws Exception {
    StructType schema =
        new StructType()
            .add(
                "id_code",
                DataTypes.LongType,
                true,
                new MetadataBuilder().putString(key, text).build());
    return spark.read().schema(schema).parquet(fileOf(Map.of(SPARK_SCHEMA, schema.json()), code));
  }

  /** The path of a new file with these notes in its footer, and Python's seal of its code. */
  String fileOf(Map<String, String> notes, long code) throws Exception {
    byte[] codes = ByteBuffer.allocate(Long.BYTES).putLong(Long.reverseBytes(code)).array();
    Map<String, String> sealed = new HashMap<>(notes);
    sealed.put("permacode.seal.id_code", Sha256.hexOf(codes).substring(0, 32) + ":");
    return unsealedFileOf(sealed, code);
  }

  String unsealedFileOf(Map<String, String> notes, long code) throws Exception {
    MessageType type = MessageTypeParser.parseMessageType("message m { optional int64 id_code; }");
    String file = folder.resolve(UUID.randomUUID() + ".parquet").toString();
    try (ParquetWriter<Group> writer =
        ExampleParquetWriter.builder(new org.apache.hadoop.fs.Path(file))
            .withType(type)
            .withExtraMetaData(notes)
            .build()) {
      writer.write(new SimpleGroup(type).append("id_code", code));
    }
    return file;
  }

  static void editFooter(Path file, Consumer<FileMetaData> edit) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int length = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(bytes.length - 8);
    int start = bytes.length - 8 - length;
    FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(bytes, start, length));
    edit.accept(footer);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.write(bytes, 0, start);
    Util.writeFileMetaData(footer, out);
    out.write(BytesUtils.intToBytes(out.size() - start));
    out.write(bytes, bytes.length - 4, 4);
    Files.write(file, out.toByteArray());
    Files.delete(file.resolveSibling("." + file.getFileName() + ".crc"));
  }

  /** A code of a history that goes on from ours, in an era of its own. */
  Dataset<Row> goneOn(long era, long code) throws Exception {
    return marked(markOf(ours).replace(":1:1", ":2:2") + ",%016x@2".formatted(era), code);
  }

  /** It is refused for this reason, and the refusal says how to go on. */
  void assertUnverified(Dataset<Row> codes, String reason) {
    assertThatThrownBy(() -> decoded(codes), reason).hasMessageContainingAll(reason, TO_VOUCH);
  }

  Dataset<Row> vouched(Dataset<Row> codes) {
    return snapshot.vouch(codes, "id_code");
  }

  /** The codes, read from files that they were written to. */
  Dataset<Row> copied(Dataset<Row> codes) {
    String path = folder.resolve(UUID.randomUUID().toString()).toString();
    codes.select("id_code").write().parquet(path);
    return spark.read().parquet(path);
  }

  List<String> decoded(Dataset<Row> codes) {
    return snapshot.decode(codes, "id_code").select("id_code_value").collectAsList().stream()
        .map(row -> row.getString(0))
        .toList();
  }

  /** A folder with one partition for each frame. Spark takes its schema from the first. */
  Dataset<Row> stored(String name, List<Dataset<Row>> hours) {
    for (int hour = 0; hour < hours.size(); hour++) {
      hours.get(hour).write().parquet(folder.resolve(name + "/hour=" + hour).toString());
    }
    return spark.read().parquet(folder.resolve(name).toString());
  }

  static String markOf(Dataset<Row> frame) {
    return frame.schema().apply("id_code").metadata().getString(Mark.KEY);
  }

  Dataset<Row> loaded(String id) {
    LoadedFrame loaded = users().load(spark.sql("SELECT '%s' AS id".formatted(id)), "id");
    snapshot = users().latest();
    return loaded.frame().drop("id");
  }
}
