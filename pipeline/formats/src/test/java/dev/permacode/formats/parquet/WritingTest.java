package dev.permacode.formats.parquet;

import static dev.permacode.formats.parquet.Tables.duck;
import static dev.permacode.formats.parquet.Tables.javaColumn;
import static dev.permacode.formats.parquet.Tables.open;
import static dev.permacode.formats.parquet.Tables.readCodes;
import static dev.permacode.formats.parquet.Tables.readValues;
import static dev.permacode.formats.parquet.Tables.write;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Destination;
import dev.permacode.formats.Entries;
import dev.permacode.formats.Formats;
import dev.permacode.formats.Input;
import dev.permacode.formats.Input.Layout;
import dev.permacode.formats.NewColumn;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class WritingTest {
  private Path in;
  private Path out;

  @BeforeEach
  void nameFiles(@TempDir Path folder) {
    in = folder.resolve("in.parquet");
    out = folder.resolve("out.parquet");
  }

  private static <T, R> Batches<R> map(Batches<T> batches, Function<T, R> function) {
    return new Batches<>() {
      @Override
      public R next() {
        T batch = batches.next();
        return batch == null ? null : function.apply(batch);
      }

      @Override
      public void close() {
        batches.close();
      }
    };
  }

  /** Gives each row of the column id itself as its code. */
  private void encode(Layout layout) throws IOException {
    Input input = open(in, "id");
    try (OutputStream stream = Files.newOutputStream(out)) {
      input
          .rewrite(NewColumn.CODE, layout)
          .writeCodes(new Destination(stream), (_, section) -> input.readCodes(section));
    }
  }

  private void decode(LongFunction<String> valueOf) throws IOException {
    Input input = open(in, "id");
    try (OutputStream stream = Files.newOutputStream(out)) {
      input
          .rewrite(NewColumn.VALUE, Layout.WHOLE_TABLE)
          .writeValues(
              new Destination(stream),
              (_, section) -> map(input.readCodes(section), codes -> valuesOf(codes, valueOf)));
    }
  }

  private static Strings valuesOf(Codes codes, LongFunction<String> valueOf) {
    Strings values = new Strings();
    for (long code : codes.array()) {
      if (code == Codes.NONE) {
        values.addNull();
      } else {
        byte[] bytes = valueOf.apply(code).getBytes(ISO_8859_1);
        values.add(bytes, 0, bytes.length);
      }
    }
    return values;
  }

  @Test
  void keepsTheOtherColumnsNestedOnesToo() throws Exception {
    duck(
        in,
        """
        COPY (SELECT [{'a': i, 'b': MAP {'k': i % 3}}, NULL] AS nested,
          CASE WHEN i % 11 > 0 THEN i * i END AS id, i / 7 AS score, 'g' || i % 5 AS name
        FROM range(450000) t(i)) TO $ (ROW_GROUP_SIZE 70000, COMPRESSION zstd)
        """);
    encode(Layout.WHOLE_TABLE);
    assertThat(duck(out, "DESCRIBE FROM $"))
        .containsExactly("nested", "id", "score", "name", "id_code");
    String digest = "SELECT sum(hash(file_row_number, nested, id, score, name, %s)) FROM ";
    String rows = "read_parquet($, file_row_number = true)";
    assertThat(duck(out, digest.formatted("id_code") + rows))
        .isEqualTo(duck(in, digest.formatted("id") + rows));
    assertThat(javaColumn(out, "id_code")).isEqualTo(readValues(in, "id"));
    // These filters prune by the new statistics, and by any Bloom filter still pointed at.
    assertThat(duck(out, "SELECT count(*) FROM $ WHERE id_code = 90000000000")).containsOnly("1");
    assertThat(duck(out, "SELECT count(*) FROM $ WHERE id_code IS NULL")).containsOnly("40910");
    assertThat(duck(out, "SELECT count(*) FROM $ WHERE name = 'g1'")).containsOnly("90000");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 64, 65, 66, 256, 257, 258, 32_768, 32_769, 100_000})
  void codesOfEveryWidthReadBackEverywhere(int count) throws Exception {
    Random random = new Random(count);
    List<Long> rows =
        LongStream.range(0, count)
            .mapToObj(
                i ->
                    i > 40_000 && (i > 65_000 || random.nextBoolean())
                        ? null
                        : Long.valueOf(Math.max(1, random.nextLong() >>> (1 + i / 512 % 63))))
            .toList();
    write(in, "optional int64 id", rows, builder -> builder);
    encode(Layout.NEW_COLUMN_ONLY);
    List<String> expected = rows.stream().map(row -> Objects.toString(row, null)).toList();
    assertThat(duck(out, "DESCRIBE FROM $")).containsExactly("id_code");
    assertThat(duck(out, "FROM $")).isEqualTo(expected);
    assertThat(javaColumn(out, "id_code")).isEqualTo(expected);
    assertThat(readCodes(out, null)).isEqualTo(rows);
  }

  @Test
  void writesValuesAsStringsOnlyIfAllAreUtf8() throws Exception {
    write(
        in, "optional int64 id", Arrays.asList(1L, null, 2L), b -> b.withRowGroupRowCountLimit(1));
    decode(code -> code == 1 ? "" : "\u00c3\u00a9");
    assertThat(duck(out, "SELECT id_value FROM $")).containsExactly("", null, "é");
    assertThat(javaColumn(out, "id_value")).containsExactly("", null, "é");

    decode(code -> code == 1 ? "\u00ff" : "a");
    assertThat(duck(out, "SELECT typeof(id_value) || hex(id_value) FROM $"))
        .containsExactly("BLOBFF", null, "BLOB61");
  }

  @Test
  void writesARowGroupTooLargeToMakeAhead() throws Exception {
    List<Long> rows = LongStream.rangeClosed(1, 700).boxed().toList();
    write(in, "required int64 id", rows, builder -> builder);
    LongFunction<String> noise =
        code -> {
          byte[] bytes = new byte[65_535];
          new Random(code).nextBytes(bytes);
          return new String(bytes, ISO_8859_1);
        };
    decode(noise);
    assertThat(readValues(out, "id_value").equals(rows.stream().map(noise::apply).toList()))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 524_288, 600_001})
  void exportsValuesAndCodes(int count) throws Exception {
    long[] reused = new long[4096];
    AtomicInteger done = new AtomicInteger();
    try (OutputStream stream = Files.newOutputStream(out)) {
      Formats.export(
          "part.parquet",
          new Destination(stream),
          () -> {
            int size = Math.min(reused.length, count - done.get());
            long[] batch = size == reused.length ? reused : new long[size];
            Arrays.setAll(batch, _ -> done.incrementAndGet());
            Codes codes = new Codes(batch);
            return size == 0 ? null : new Entries(valuesOf(codes, code -> "v" + code), codes);
          });
    }
    assertThat(duck(out, "DESCRIBE FROM $")).containsExactly("value", "code");
    assertThat(duck(out, "SELECT count(DISTINCT code) FROM $ WHERE value = 'v' || code"))
        .containsExactly(String.valueOf(count));
    assertThat(javaColumn(out, "code")).hasSize(count);
  }

  @Test
  void refusesASecondColumnOfTheSameName() throws Exception {
    duck(in, "COPY (SELECT 1 AS id, 2 AS id_code) TO $");
    Input input = open(in, "id");
    input.rewrite(NewColumn.CODE, Layout.NEW_COLUMN_ONLY);
    input.rewrite(NewColumn.VALUE, Layout.WHOLE_TABLE);
    assertThatThrownBy(() -> input.rewrite(NewColumn.CODE, Layout.WHOLE_TABLE))
        .hasMessageContaining("two columns named \"id_code\"");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 4})
  void refusesAnyOtherNumberOfCodesThanRowsAndClosesThem(int count) throws IOException {
    write(in, "required int64 id", List.of(1L, 2L, 3L), builder -> builder);
    Queue<Codes> codes = new ArrayDeque<>(Collections.nCopies(count, new Codes(new long[] {7})));
    AtomicInteger closed = new AtomicInteger();
    Batches<Codes> batches =
        new Batches<>() {
          @Override
          public Codes next() {
            return codes.poll();
          }

          @Override
          public void close() {
            closed.incrementAndGet();
          }
        };
    Input input = open(in, "id");
    assertThatThrownBy(
            () ->
                input
                    .rewrite(NewColumn.CODE, Layout.WHOLE_TABLE)
                    .writeCodes(
                        new Destination(OutputStream.nullOutputStream()), (_, _) -> batches))
        .hasMessageContaining("changed");
    assertThat(closed).hasValue(1);
  }

  @Test
  void refusesAnInputThatChangedAndKeptItsSizeAndTime() throws IOException {
    List<Long> rows = LongStream.rangeClosed(1, 50_000).boxed().toList();
    write(in, "required int64 id", rows, builder -> builder);
    Input input = open(in, "id");
    List<Codes> read = new ArrayList<>();
    try (Batches<Codes> batches = input.readCodes(0)) {
      for (Codes batch; (batch = batches.next()) != null; ) {
        read.add(new Codes(batch.array().clone()));
      }
    }
    FileTime time = Files.getLastModifiedTime(in);
    byte[] bytes = Files.readAllBytes(in);
    bytes[bytes.length / 2]++;
    Files.setLastModifiedTime(Files.write(in, bytes), time);

    Queue<Codes> codes = new ArrayDeque<>(read);
    Destination nowhere = new Destination(OutputStream.nullOutputStream());
    assertThatThrownBy(
            () ->
                input
                    .rewrite(NewColumn.CODE, Layout.WHOLE_TABLE)
                    .writeCodes(nowhere, (_, _) -> codes::poll))
        .hasMessageContaining("changed");
  }

  @ParameterizedTest
  @EnumSource
  void refusesAnInputThatWasReplaced(Layout layout) throws IOException {
    write(in, "required int64 id", List.of(1L), builder -> builder);
    Input input = open(in, "id");
    write(in, "required int64 id", List.of(1L, 2L), builder -> builder);
    assertThatThrownBy(
            () ->
                input
                    .rewrite(NewColumn.CODE, layout)
                    .writeCodes(
                        new Destination(OutputStream.nullOutputStream()),
                        (_, section) -> input.readCodes(section)))
        .hasMessageContaining("changed");
  }
}
