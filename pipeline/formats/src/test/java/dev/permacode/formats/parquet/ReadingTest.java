package dev.permacode.formats.parquet;

import static dev.permacode.formats.parquet.Tables.duck;
import static dev.permacode.formats.parquet.Tables.open;
import static dev.permacode.formats.parquet.Tables.readCodes;
import static dev.permacode.formats.parquet.Tables.readValues;
import static dev.permacode.formats.parquet.Tables.write;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Input;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.crypto.FileEncryptionProperties;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReadingTest {
  private Path file;

  @BeforeEach
  void nameFile(@TempDir Path folder) {
    file = folder.resolve("ids.parquet");
  }

  private static String randomBytes(Random random, int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return new String(bytes, ISO_8859_1);
  }

  /** Repeats first, so that a dictionary is used and then overflows; nulls alone and in runs. */
  private static List<Object> rows(boolean nulls, Function<Random, Object> value) {
    Random random = new Random(1);
    List<Object> rows = new ArrayList<>();
    for (int i = 0; i < 12_000; i++) {
      if (nulls && (i < 3000 ? random.nextInt(4) == 0 : i / 1500 == 5)) {
        rows.add(null);
      } else {
        rows.add(value.apply(i < 2000 ? new Random(random.nextInt(30)) : random));
      }
    }
    return rows;
  }

  /** The next reader takes its share of the heap at once, while this one may still be held. */
  @Test
  void aClosedReaderHoldsNoPage() throws Exception {
    duck(file, "COPY (SELECT md5(i::TEXT) AS id FROM range(100000) AS t(i)) TO $");
    Batches<Strings> batches = open(file, "id").readValues(0);
    batches.next();
    assertThat(largestArrayIn(batches)).isGreaterThan(3 << 20);
    batches.close();
    assertThat(largestArrayIn(batches)).isLessThan(1 << 20);
  }

  private static int largestArrayIn(Object holder) throws IllegalAccessException {
    if (holder instanceof byte[] bytes) {
      return bytes.length;
    }
    int largest = 0;
    if (holder != null && holder.getClass().getPackageName().endsWith(".parquet")) {
      for (Field field : holder.getClass().getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers()) && field.trySetAccessible()) {
          largest = Math.max(largest, largestArrayIn(field.get(holder)));
        }
      }
    }
    return largest;
  }

  @SuppressWarnings("deprecation") // Writers of version 1 pages still use PLAIN_DICTIONARY.
  @ParameterizedTest
  @EnumSource(names = {"UNCOMPRESSED", "SNAPPY", "GZIP", "ZSTD", "LZ4_RAW", "LZ4"})
  void readsEveryEncodingOfParquetJava(CompressionCodecName codec) throws IOException {
    record Kind(String type, Function<Random, Object> value) {}
    List<Kind> kinds =
        List.of(
            new Kind("binary", r -> "user-".repeat(r.nextInt(3)) + randomBytes(r, r.nextInt(40))),
            new Kind("fixed_len_byte_array(5)", r -> "k" + randomBytes(r, 4)),
            new Kind("int32", r -> r.nextInt() >> (r.nextInt(4) * 8)),
            new Kind("int64", r -> r.nextLong() >> r.nextInt(64)));
    Set<Encoding> seen = EnumSet.noneOf(Encoding.class);
    for (Kind kind : kinds) {
      for (int options = 0; options < 16; options++) {
        boolean optional = (options & 1) != 0;
        boolean dictionary = (options & 2) != 0;
        boolean split = (options & 4) != 0;
        WriterVersion version = options < 8 ? WriterVersion.PARQUET_1_0 : WriterVersion.PARQUET_2_0;
        List<Object> rows = rows(optional, kind.value());
        write(
            file,
            (optional ? "optional " : "required ") + kind.type() + " id",
            rows,
            builder ->
                builder
                    .withCompressionCodec(codec)
                    .withWriterVersion(version)
                    .withDictionaryEncoding(dictionary)
                    .withByteStreamSplitEncoding("id", split)
                    .withDictionaryPageSize(4096)
                    .withPageRowCountLimit(700)
                    .withRowGroupRowCountLimit(9001));
        assertThat(readValues(file, null))
            .as("%s with options %d", kind.type(), options)
            .isEqualTo(Tables.readByNumber(file))
            .isEqualTo(rows.stream().map(row -> Objects.toString(row, null)).toList());
        try (ParquetFileReader reader = Tables.javaReader(file)) {
          seen.addAll(reader.getRowGroups().getFirst().getColumns().getFirst().getEncodings());
        }
      }
    }
    assertThat(seen)
        .contains(
            Encoding.PLAIN,
            Encoding.PLAIN_DICTIONARY,
            Encoding.RLE_DICTIONARY,
            Encoding.DELTA_BINARY_PACKED,
            Encoding.DELTA_BYTE_ARRAY,
            Encoding.BYTE_STREAM_SPLIT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "PARQUET_VERSION V1",
        "PARQUET_VERSION V2, COMPRESSION zstd",
        "PARQUET_VERSION V2, COMPRESSION lz4_raw",
        "PARQUET_VERSION V2, COMPRESSION brotli"
      })
  void readsEachTypeAsDuckDbPrintsIt(String options) throws Exception {
    duck(
        file,
        """
        COPY (SELECT
          {'a': i, 'b': [i, 1]} AS nested,
          CASE WHEN i % 7 > 0 THEN md5(i::VARCHAR)[:i % 33] END AS text,
          'user-' || i % 300 AS repeated,
          md5(i::VARCHAR)::UUID AS uuid,
          (i % 256 - 128)::TINYINT AS i8,
          (i % 65536)::USMALLINT AS u16,
          (hash(i) >> 32)::UINTEGER AS u32,
          ((hash(i) >> 32)::BIGINT - 2147483648)::INTEGER AS i32,
          hash(i) >> (i % 64)::UBIGINT AS u64,
          (hash(i)::HUGEINT - 9223372036854775808)::BIGINT AS i64,
          (i - 500)::DECIMAL(9, 0) AS d9,
          (i * -99991)::DECIMAL(18, 0) AS d18,
          ((hash(i) >> (i % 64)::UBIGINT)::HUGEINT * (i % 9 - 4))::DECIMAL(38, 0) AS d38,
          NULL::VARCHAR AS nothing,
          NULL AS untyped
        FROM range(20000) t(i)) TO $ (ROW_GROUP_SIZE 8192,
        """
            + options
            + ")");
    List<String> columns = duck(file, "DESCRIBE SELECT * EXCLUDE nested FROM $");
    assertThat(columns).hasSize(14);
    for (String column : columns) {
      assertThat(readValues(file, column))
          .as(column)
          .isEqualTo(duck(file, "SELECT \"" + column + "\"::VARCHAR FROM $"));
    }
    assertThat(duck(file, "SELECT encodings FROM parquet_metadata($)").toString())
        .contains(options.contains("V2") ? "DELTA_LENGTH_BYTE_ARRAY" : "PLAIN");
  }

  @ParameterizedTest
  @ValueSource(strings = {"FLOAT", "DOUBLE", "DECIMAL(9, 6)"})
  void aFractionHasOneNameInEveryType(String type) throws Exception {
    duck(file, "COPY (SELECT unnest([0.0005, 0.1])::%s AS id) TO $".formatted(type));
    assertThat(readValues(file, "id", "--as integer --by")).containsExactly("0.0005", "0.1");
  }

  @Test
  void printsIntegersAtEveryChangeOfLength() throws IOException {
    List<Long> numbers = new ArrayList<>(List.of(0L, Long.MIN_VALUE, Long.MAX_VALUE));
    for (long power = 1, digits = 0; digits <= 19; digits++, power *= 10) {
      Collections.addAll(numbers, power - 1, power, -power, 1 - power);
    }
    write(file, "required int64 id", numbers, builder -> builder);
    assertThat(readValues(file, "id")).isEqualTo(numbers.stream().map(String::valueOf).toList());
    write(file, "required int64 id (UINT_64)", numbers, builder -> builder);
    assertThat(readValues(file, "id"))
        .isEqualTo(numbers.stream().map(Long::toUnsignedString).toList());
  }

  @Test
  void readsFilesWithoutRows() throws Exception {
    write(file, "optional binary id", List.of(), builder -> builder);
    assertThat(open(file, "id").sections()).isZero();
    duck(file, "COPY (SELECT 'a' AS id WHERE false) TO $");
    assertThat(open(file, "id").sections()).isZero();
  }

  @Test
  void sectionsAreTheSameForEveryColumnAndReportProgress() throws Exception {
    duck(file, "COPY (SELECT i + 1 AS id, 'x' AS other FROM range(600000) t(i)) TO $");
    Input input = open(file, "id");
    assertThat(input.sections()).isGreaterThan(1).isEqualTo(open(file, "other").sections());
    assertThat(input.bytesRead()).isZero();
    long last = 0;
    for (int section = 0; section < input.sections(); section++) {
      try (var batches = input.readCodes(section)) {
        for (var batch = batches.next(); batch != null; batch = batches.next()) {
          assertThat(batch.get(0)).isEqualTo(last + 1);
          last = batch.get(batch.count() - 1);
        }
      }
    }
    assertThat(last).isEqualTo(600_000);
    assertThat(input.bytesRead()).isEqualTo(file.toFile().length());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "1.5::DOUBLE | floating-point",
        "1.5::FLOAT | floating-point",
        "1.5::DECIMAL(9, 2) | scale of 2",
        "true | boolean",
        "DATE '2027-01-01' | date",
        "TIMESTAMP '2027-01-01' | timestamp",
        "INTERVAL 1 DAY | interval",
        "['a'] | nested",
        "{'a': 'b'} | nested"
      })
  void refusesOtherTypes(String value, String cause) throws Exception {
    duck(file, "COPY (SELECT " + value + " AS id) TO $");
    assertThatThrownBy(() -> readValues(file, "id"))
        .isInstanceOf(PermacodeException.class)
        .hasMessageContainingAll("ids.parquet", "\"id\"", cause);
  }

  @Test
  void refusesRepeatedColumns() throws Exception {
    write(file, "repeated binary id", List.of("a"), builder -> builder);
    assertThatThrownBy(() -> open(file, "id")).hasMessageContaining("nested");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DECIMAL(38, 10)", "DECIMAL(18, 2)", "DECIMAL(9, 1)", "DOUBLE", "FLOAT"})
  void wholeNumbersOfOtherTypesAreIntegersOnRequest(String type) throws Exception {
    duck(file, "COPY (SELECT unnest([5, NULL, -16777215, 0])::" + type + " AS id) TO $");
    assertThatThrownBy(() -> readValues(file, "id")).hasMessageContaining("--as integer");
    assertThat(readValues(file, "id", "--as integer")).containsExactly("5", null, "-16777215", "0");
    duck(file, "COPY (SELECT unnest([5, 1.5])::" + type + " AS id) TO $");
    assertThat(readValues(file, "id", "--as integer")).containsExactly("5", "1.5");
    duck(file, "COPY (SELECT NULL::" + type + " AS id) TO $");
    assertThat(readValues(file, "id")).containsExactly((String) null);
  }

  @ParameterizedTest
  @ValueSource(strings = {"16777217::FLOAT", "9007199254740993::DOUBLE", "'-inf'::DOUBLE"})
  void aNumberThatMayHaveLostDigitsIsNoInteger(String value) throws Exception {
    duck(file, "COPY (SELECT " + value + " AS id) TO $");
    assertThat(readValues(file, "id", "--as integer"))
        .singleElement()
        .asString()
        .startsWith("about ");
  }

  @ParameterizedTest
  @ValueSource(strings = {"V1", "V2"})
  void aFieldOfAStructIsAColumn(String version) throws Exception {
    duck(
        file,
        """
        COPY (SELECT [i] AS l, CASE WHEN i % 5 > 0 THEN {'tags': [i], 'device':
          CASE WHEN i % 7 > 0 THEN {'n': i, 'id': CASE WHEN i % 3 > 0 THEN 'u' || i END} END} END
          AS "User", i AS id FROM range(3000) t(i)) TO $"""
            + " (PARQUET_VERSION %s)".formatted(version));
    assertThat(readValues(file, "user.device.id"))
        .isEqualTo(
            IntStream.range(0, 3000)
                .mapToObj(i -> i % 5 > 0 && i % 7 > 0 && i % 3 > 0 ? "u" + i : null)
                .toList());
    assertThatThrownBy(() -> open(file, "User.id")).hasMessageContaining("\"User.device\"");
    assertThatThrownBy(() -> open(file, "User.tags.list")).hasMessageContaining("nested");
    assertThatThrownBy(() -> open(file, "User.tags.list.element"))
        .hasMessageContaining("no column");
  }

  @Test
  void aJsonColumnIsUnquotedOnlyOnRequest() throws IOException {
    List<String> cells = List.of("\"ann\"", "7", "null", " \"o\\\"\\u006b\" ");
    write(file, "required binary id (JSON)", cells, builder -> builder);
    assertThatThrownBy(() -> open(file, "id")).hasMessageContaining("--unquote-json");
    assertThat(readValues(file, "id", "--as-is")).isEqualTo(cells);
    assertThat(readValues(file, "id", "--unquote-json")).containsExactly("ann", "7", null, "o\"k");
    for (String bad : List.of("1.5", "{}", "\"a\" \"b\"", "\"", "", "\"\\ud800\"", "\"\377\"")) {
      write(file, "required binary id (JSON)", List.of("1", bad), builder -> builder);
      assertThatThrownBy(() -> readValues(file, "id", "--unquote-json"), bad)
          .hasMessageContaining("row 2: its JSON");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "i % 3 = 0",
        "DATE '1970-01-01' + (i * 37)::INT",
        "make_timestamp(i * 3_600_000_000)",
        "make_timestamp(i * 987_654_321_987)",
        "make_timestamp(i * 987_654_321_000)::TIMESTAMP_MS",
        "make_timestamp_ns(i * 987_654_321_987_653)"
      })
  void groupsAreNamedAsDuckDbPrintsThem(String value) throws Exception {
    duck(
        file, "COPY (SELECT if(i = 7, NULL, " + value + ") AS id FROM range(-500, 500) t(i)) TO $");
    assertThat(readValues(file, "id", "--by")).isEqualTo(duck(file, "SELECT id::TEXT FROM $"));
  }

  @ParameterizedTest
  @EnumSource
  void groupsMayBeAnyWritersBooleansOrSparksTimestamps(WriterVersion version) throws Exception {
    Function<Random, Object> time =
        random -> {
          ByteBuffer bytes = ByteBuffer.allocate(12).order(ByteOrder.LITTLE_ENDIAN);
          bytes.putLong(1000 * random.nextLong(86_400_000_000L));
          return new String(bytes.putInt(random.nextInt(2_400_000, 2_500_000)).array(), ISO_8859_1);
        };
    for (String type : List.of("boolean", "int96")) {
      List<Object> rows = rows(true, type.equals("int96") ? time : Random::nextBoolean);
      write(file, "optional " + type + " id", rows, builder -> builder.withWriterVersion(version));
      assertThat(readValues(file, "id", "--by")).isEqualTo(duck(file, "SELECT id::TEXT FROM $"));
    }
  }

  @Test
  void aGroupThatMayHaveLostItsLastDigitsIsRefused() throws Exception {
    duck(file, "COPY (SELECT 23851234567890123::DOUBLE AS id) TO $");
    assertThatThrownBy(() -> readValues(file, "id", "--by --as integer"))
        .hasMessageContaining("last digits");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesEncryptedFiles(boolean plainFooter) throws IOException {
    FileEncryptionProperties.Builder key =
        FileEncryptionProperties.builder("a key for a test".getBytes(ISO_8859_1));
    FileEncryptionProperties encryption = (plainFooter ? key.withPlaintextFooter() : key).build();
    write(file, "required binary id", List.of("a"), builder -> builder.withEncryption(encryption));
    assertThatThrownBy(() -> open(file, "id")).hasMessageContainingAll("ids.parquet", "encrypted");
  }

  @ParameterizedTest
  @EnumSource
  void namesTheRowOfAValueThatIsTooLong(WriterVersion version) throws IOException {
    for (boolean dictionary : new boolean[] {false, true}) {
      List<String> rows = new ArrayList<>(Collections.nCopies(210_000, "a"));
      rows.set(205_000, null);
      rows.set(205_001, "b".repeat(65_535));
      rows.set(209_998, "b".repeat(65_536));
      write(
          file,
          "optional binary id",
          rows,
          builder ->
              builder
                  .withWriterVersion(version)
                  .withDictionaryEncoding(dictionary)
                  .withRowGroupRowCountLimit(100_000));
      assertThatThrownBy(() -> readValues(file, "id"))
          .hasMessageContainingAll("ids.parquet, row 209999:", "65536 bytes");
    }
  }

  @Test
  void batchesOfLongValuesStaySmall() throws IOException {
    write(file, "required binary id", Collections.nCopies(500, "v".repeat(65_535)), b -> b);
    int rows = 0;
    try (Batches<Strings> batches = open(file, "id").readValues(0)) {
      for (Strings batch; (batch = batches.next()) != null; rows += batch.count()) {
        assertThat(batch.totalBytes()).isLessThan(Batches.BYTES + 65_535);
      }
    }
    assertThat(rows).isEqualTo(500);
  }

  @ParameterizedTest
  @ValueSource(strings = {"BIGINT", "UBIGINT", "UINTEGER", "DECIMAL(38, 0)", "VARCHAR"})
  void readsCodesFromIntegersAndText(String type) throws Exception {
    duck(file, "COPY (SELECT unnest([1, NULL, 4000000000])::" + type + " AS id) TO $");
    assertThat(readCodes(file, "id")).isEqualTo(Arrays.asList(1L, null, 4_000_000_000L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"1, 0", "1, -5", "1, 9223372036854775808::UBIGINT", "'1', 'x'"})
  void refusesWhatIsNotACode(String rows) throws Exception {
    duck(file, "COPY (SELECT unnest([" + rows + "]) AS id) TO $");
    assertThatThrownBy(() -> readCodes(file, "id"))
        .hasMessageContaining("ids.parquet, row 2: a code");
  }
}
