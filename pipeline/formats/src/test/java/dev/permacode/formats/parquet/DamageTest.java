package dev.permacode.formats.parquet;

import static dev.permacode.formats.parquet.Tables.duck;
import static dev.permacode.formats.parquet.Tables.open;
import static dev.permacode.formats.parquet.Tables.readValues;
import static dev.permacode.formats.parquet.Tables.write;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.flatbuffers.FlatBufferBuilder;
import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Destination;
import dev.permacode.formats.Input;
import dev.permacode.formats.NewColumn;
import dev.permacode.formats.Source;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class DamageTest {
  private static final int TRIALS = Integer.getInteger("trials", 400);
  private static final List<String> IDS =
      IntStream.range(0, 300)
          .mapToObj(i -> i % 9 == 0 ? null : "id-" + (i < 150 ? i % 5 : i * 7919))
          .toList();

  private Path file;

  @BeforeEach
  void nameFile(@TempDir Path folder) {
    file = folder.resolve("ids.parquet");
  }

  @Test
  void everyCutIsRefused() throws IOException {
    write(file, "optional binary id", IDS.subList(0, 20), builder -> builder);
    byte[] whole = Files.readAllBytes(file);
    for (int length = 0; length < whole.length; length++) {
      Files.write(file, Arrays.copyOf(whole, length));
      assertThatThrownBy(() -> readValues(file, "id"))
          .hasMessageContainingAll("ids.parquet", length < 4 ? "not a Parquet file" : "cut short");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 300})
  void joinedFilesAreRefused(int firstRows) throws IOException {
    write(file, "optional binary id", IDS.subList(0, firstRows), builder -> builder);
    byte[] first = Files.readAllBytes(file);
    write(file, "optional binary id", IDS.subList(200, 220), builder -> builder);
    byte[] second = Files.readAllBytes(file);
    Files.write(Files.write(file, first), second, StandardOpenOption.APPEND);
    assertThatThrownBy(() -> open(file, "id")).hasMessageContaining("joined end to end");
  }

  @Test
  void aPageInAnEncodingThatItsChunkLacksIsRefused() throws IOException {
    // As plain values, the positions in the dictionary would be read as other ids.
    List<Integer> ids = IntStream.range(0, 100).mapToObj(i -> i % 50).toList();
    write(file, "required int32 id", ids, builder -> builder);
    ColumnMetaData chunk = firstChunk(Footer.read(new Source(file)).metadata());
    byte[] bytes = Files.readAllBytes(file);
    int start = (int) chunk.data_page_offset;
    PageHeader header = Util.readPageHeader(new ByteArrayInputStream(bytes, start, 100));
    header.data_page_header.setEncoding(Encoding.PLAIN);
    byte[] changed = Thrift.write(header);
    System.arraycopy(changed, 0, bytes, start, changed.length);
    Files.write(file, bytes);
    assertThatThrownBy(() -> readValues(file, "id"))
        .hasMessageContainingAll("row 1", "encoded as PLAIN, which its footer doesn't list");
  }

  @ParameterizedTest
  @CsvSource({
    "100500 + i, 7",
    "(100500 + i)::INT, 3",
    "(100500 + i)::UINTEGER, 3",
    "(100500 + i)::UBIGINT, 7",
    "chr(117) || (100500 + i), 0"
  })
  void aValueOutsideItsChunksBoundsIsRefused(String value, int damagedByte) throws Exception {
    duck(
        file,
        "COPY (SELECT %s AS id FROM range(300) t(i)) TO $ (COMPRESSION uncompressed)"
            .formatted(value));
    assertThat(readValues(file, "id")).hasSize(300);
    byte[] bytes = Files.readAllBytes(file);
    // 100,607 is 0x0188ff.
    String stored = damagedByte == 0 ? "u100607" : "\377\210\1\0";
    bytes[new String(bytes, ISO_8859_1).indexOf(stored) + damagedByte] ^= (byte) 0x80;
    Files.write(file, bytes);
    assertThatThrownBy(() -> readValues(file, "id"))
        .hasMessageContainingAll("ids.parquet, row", "outside the bounds", "--as-is");
    assertThatThrownBy(() -> Tables.readByNumber(file)).hasMessageContaining("outside the bounds");
    assertThat(readValues(file, "id", "--as-is")).hasSize(300);
  }

  @Test
  void metadataThatIsNotTextIsKept() throws IOException {
    write(file, "required int64 id", List.of(7L), b -> b.withExtraMetaData(Map.of("k", "abcd")));
    String raw = "\200\4\377\1";
    Files.writeString(file, Files.readString(file, ISO_8859_1).replace("abcd", raw), ISO_8859_1);
    Input input = open(file, "id");
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    input
        .rewrite(NewColumn.CODE, Input.Layout.WHOLE_TABLE)
        .writeCodes(new Destination(out), (_, section) -> input.readCodes(section));
    assertThat(out.toString(ISO_8859_1)).contains(raw);
  }

  @Test
  void aFooterMayLeaveOutItsTotalOfRowsAndItsEncodings() throws IOException {
    write(file, "optional binary id", IDS, builder -> builder);
    changeFooter(footer -> footer.num_rows = 0);
    changeFooter(footer -> firstChunk(footer).setEncodings(List.of()).unsetEncoding_stats());
    assertThat(readValues(file, "id")).isEqualTo(IDS);
    // As Parquet.Net did, whatever its pages were.
    changeFooter(footer -> firstChunk(footer).setEncodings(List.of(Encoding.BIT_PACKED)));
    assertThat(readValues(file, "id")).isEqualTo(IDS);
    changeFooter(footer -> footer.num_rows = 301);
    assertThatThrownBy(() -> open(file, "id")).hasMessageContaining("don't add up");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void arrowsSchemaSaysWhenSixteenBytesAreAnInteger(boolean signed) throws IOException {
    List<String> cells = List.of("\1\1" + "\0".repeat(14), "\377".repeat(16));
    write(file, "required fixed_len_byte_array(16) id", cells, builder -> builder);
    assertThat(readValues(file, "id")).isEqualTo(cells);

    FlatBufferBuilder arrow = new FlatBufferBuilder();
    int type = Int.createInt(arrow, 128, signed);
    int[] fields = {
      Field.createField(arrow, arrow.createString("id"), true, Type.Int, type, 0, 0, 0)
    };
    int schema =
        Schema.createSchema(arrow, (short) 0, Schema.createFieldsVector(arrow, fields), 0, 0);
    arrow.finish(Message.createMessage(arrow, (short) 4, MessageHeader.Schema, schema, 0, 0));
    byte[] message = arrow.sizedByteArray();
    ByteBuffer framed = ByteBuffer.allocate(8 + message.length).order(ByteOrder.LITTLE_ENDIAN);
    String text =
        Base64.getEncoder()
            .encodeToString(framed.putInt(-1).putInt(message.length).put(message).array());
    changeFooter(
        footer -> footer.addToKey_value_metadata(new KeyValue(ArrowSchema.KEY).setValue(text)));
    assertThat(readValues(file, "id"))
        .containsExactly("257", signed ? "-1" : "340282366920938463463374607431768211455");
  }

  @Test
  void aRawBlockMayGoByTheOldNameOfLz4() throws IOException {
    write(
        file, "optional binary id", IDS, b -> b.withCompressionCodec(CompressionCodecName.LZ4_RAW));
    changeFooter(footer -> firstChunk(footer).codec = CompressionCodec.LZ4);
    assertThat(readValues(file, "id")).isEqualTo(IDS);
  }

  private static ColumnMetaData firstChunk(FileMetaData footer) {
    return footer.row_groups.getFirst().columns.getFirst().meta_data;
  }

  private void changeFooter(Consumer<FileMetaData> change) throws IOException {
    FileMetaData footer = Footer.read(new Source(file)).metadata();
    change.accept(footer);
    byte[] changed = Thrift.write(footer);
    ByteBuffer old = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN);
    int start = old.limit() - 8 - old.getInt(old.limit() - 8);
    ByteBuffer bytes = ByteBuffer.allocate(start + changed.length + 8).order(old.order());
    bytes.put(old.array(), 0, start).put(changed).putInt(changed.length).put(old.array(), 0, 4);
    Files.write(file, bytes.array());
  }

  @ParameterizedTest
  @EnumSource
  void aChecksumCatchesAChangedValue(WriterVersion version) throws IOException {
    write(
        file, "required binary id", List.of("a", "middle", "z"), b -> b.withWriterVersion(version));
    byte[] bytes = Files.readAllBytes(file);
    bytes[new String(bytes, US_ASCII).indexOf("middle")]++;
    Files.write(file, bytes);
    assertThatThrownBy(() -> readValues(file, "id"))
        .hasMessageContainingAll("ids.parquet, row 1", "checksum");
  }

  @Test
  void aChecksumCatchesAChangedCode() throws IOException {
    List<Long> codes = new Random(1).longs(1000, 1, 1 << 30).boxed().toList();
    write(file, "required int64 id", codes, builder -> builder);
    Input input = open(file, "id");
    Path output = file.resolveSibling("codes.parquet");
    try (OutputStream out = Files.newOutputStream(output)) {
      input
          .rewrite(NewColumn.CODE, Input.Layout.NEW_COLUMN_ONLY)
          .writeCodes(new Destination(out), (_, section) -> input.readCodes(section));
    }
    byte[] bytes = Files.readAllBytes(output);
    bytes[bytes.length / 2]++;
    Files.write(output, bytes);
    assertThatThrownBy(() -> Tables.readCodes(output, null)).hasMessageContaining("checksum");
  }

  @Test
  void footersThatAskForAllTheMemoryOrStackAreRefused() throws IOException {
    // A list of 2^31 - 1 schema elements, a string as long, and structs and lists without end.
    for (String hex :
        List.of(
            "29fcffffffff07", "68ffffffff07", "fc".repeat(200_000), "f9" + "19".repeat(200_000))) {
      byte[] footer = HexFormat.of().parseHex(hex);
      byte[] magic = "PAR1".getBytes(US_ASCII);
      ByteBuffer bytes = ByteBuffer.allocate(footer.length + 12).order(ByteOrder.LITTLE_ENDIAN);
      Files.write(file, bytes.put(magic).put(footer).putInt(footer.length).put(magic).array());
      assertThatThrownBy(() -> open(file, "id")).hasMessageContaining("footer makes no sense");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"UNCOMPRESSED", "SNAPPY", "GZIP", "ZSTD", "LZ4_RAW", "LZ4"})
  void randomDamageToStringsIsReadOrRefused(CompressionCodecName codec) throws IOException {
    for (WriterVersion version : WriterVersion.values()) {
      write(
          file,
          "optional binary id",
          IDS,
          builder ->
              builder
                  .withCompressionCodec(codec)
                  .withWriterVersion(version)
                  .withPageWriteChecksumEnabled(false)
                  .withDictionaryPageSize(200)
                  .withPageRowCountLimit(100));
      fuzz();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "i * i + 1",
        "i % 3 + 1",
        "(i + 1)::DECIMAL(38, 0)",
        "i || 'x'",
        "md5(i || '')::UUID"
      })
  void randomDamageToOtherTypesIsReadOrRefused(String value) throws Exception {
    duck(
        file,
        "COPY (SELECT CASE WHEN i % 9 > 0 THEN "
            + value
            + " END AS id, [i % 2] AS other FROM range(300) t(i))"
            + " TO $ (PARQUET_VERSION V2, COMPRESSION uncompressed)");
    fuzz();
  }

  /** Without checksums a changed value can't be noticed, but nothing else may go wrong. */
  private void fuzz() throws IOException {
    byte[] whole = Files.readAllBytes(file);
    Random random = new Random(1);
    int refused = 0;
    for (int trial = 0; trial < TRIALS; trial++) {
      Files.write(file, damage(whole, random));
      try {
        assertThat(readValues(file, "id")).hasSize(300);
        Input input = open(file, "id");
        input
            .rewrite(NewColumn.VALUE, Input.Layout.WHOLE_TABLE)
            .writeValues(
                new Destination(OutputStream.nullOutputStream()),
                (_, section) -> input.readValues(section));
      } catch (PermacodeException e) {
        assertThat(e.kind()).isEqualTo(PermacodeException.Kind.INVALID);
        assertThat(e).hasMessageContaining("ids.parquet");
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  private static byte[] damage(byte[] whole, Random random) {
    byte[] bytes = whole.clone();
    for (int changes = 1 + random.nextInt(2); changes > 0; changes--) {
      // The first page's header and its encoding's header get more than their share.
      int at = random.nextInt(random.nextInt(4) == 0 ? 120 : bytes.length);
      switch (random.nextInt(3)) {
        case 0 -> bytes[at] ^= (byte) (1 << random.nextInt(8));
        case 1 -> bytes[at] = (byte) random.nextInt();
        default ->
            Arrays.fill(bytes, at, Math.min(bytes.length, at + 1 + random.nextInt(9)), (byte) -1);
      }
    }
    return bytes;
  }
}
