package dev.permacode.formats.parquet;

import static dev.permacode.formats.parquet.Tables.duck;
import static dev.permacode.formats.parquet.Tables.open;
import static dev.permacode.formats.parquet.Tables.readValues;
import static dev.permacode.formats.parquet.Tables.write;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Destination;
import dev.permacode.formats.Input;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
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
      input.writeCodes(new Destination(out), Input.Layout.NEW_COLUMN_ONLY, input::readCodes);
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
  @EnumSource(names = {"UNCOMPRESSED", "SNAPPY", "GZIP", "ZSTD", "LZ4_RAW"})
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
        input.writeValues(
            new Destination(OutputStream.nullOutputStream()),
            Input.Layout.WHOLE_TABLE,
            input::readValues);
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
