package dev.permacode.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A column that is not in its file, but in the name of a folder above, such as {@code day=mon}. */
public final class Partition implements Input {
  /** Hive's name for a null, which most writers use, and Flink's. */
  private static final Set<String> NULLS =
      Set.of("__HIVE_DEFAULT_PARTITION__", "__DEFAULT_PARTITION__");

  private static final Pattern ESCAPE = Pattern.compile("%(\\p{XDigit}{2})");

  private final Source source;
  private final TableFile rows;
  private final String folder;
  private final String column;
  private final byte @Nullable [] value;
  private final AtomicInteger sectionsBegun = new AtomicInteger();

  Partition(Source source, TableFile rows, String folder) {
    this(source, rows, folder, Objects.requireNonNull(columnOf(folder)), valueOf(folder));
  }

  private Partition(
      Source source, TableFile rows, String folder, String column, byte @Nullable [] value) {
    this.source = source;
    this.rows = rows;
    this.folder = folder;
    this.column = column;
    this.value = value;
  }

  /** A column whose one value in this file comes from its table's metadata. */
  public static Partition constant(
      Source source, TableFile rows, String column, byte @Nullable [] value) {
    return new Partition(source, rows, column + "=", column, value);
  }

  public static byte @Nullable [] valueOf(String folder) {
    byte[] text = unescape(folder.substring(folder.indexOf('=') + 1));
    return NULLS.contains(new String(text, UTF_8)) ? null : text;
  }

  /** The column that a folder of this name gives a value, if it is a partition's. */
  public static @Nullable String columnOf(String folder) {
    int equals = folder.indexOf('=');
    return equals < 0 ? null : new String(unescape(folder.substring(0, equals)), UTF_8);
  }

  /** The name of the nearest folder above the file that gives the column a value, if one does. */
  public static @Nullable String folderOf(Source source, String column) {
    try {
      for (Location file : source.location().aliases()) {
        for (Location above = file.parent(); above != null; above = above.parent()) {
          if (column.equalsIgnoreCase(columnOf(above.name()))) {
            return above.name();
          }
        }
      }
      return null;
    } catch (IOException e) {
      throw source.unreadable(e);
    }
  }

  /** Unlike in a URL, a plus and a stray percent sign stand for themselves. */
  private static byte[] unescape(String text) {
    return ESCAPE
        .matcher(new String(text.getBytes(UTF_8), ISO_8859_1))
        .replaceAll(
            hex ->
                Matcher.quoteReplacement(Character.toString(HexFormat.fromHexDigits(hex.group(1)))))
        .getBytes(ISO_8859_1);
  }

  @Override
  public Partition alone() {
    return new Partition(source, rows.alone(), folder, column, value);
  }

  public TableFile rows() {
    return rows;
  }

  public byte @Nullable [] value() {
    return value;
  }

  public String folder() {
    return folder;
  }

  @Override
  public String columnName() {
    return column;
  }

  @Override
  public boolean keepsMarks() {
    return rows.keepsMarks();
  }

  @Override
  public Map<String, List<String>> marks() {
    return rows.marks();
  }

  @Override
  public Map<String, List<String>> copiedMarks() {
    return rows.copiedMarks();
  }

  @Override
  public long fingerprintOfColumn() {
    return source.fingerprint();
  }

  @Override
  public int sections() {
    return rows.sections();
  }

  @Override
  public OptionalLong rowsBefore(int section) {
    return rows.rowsBefore(section);
  }

  @Override
  public long sectionBytes(int section) {
    return 0;
  }

  @Override
  public long bytesRead() {
    int begun = sectionsBegun.get();
    return begun >= sections() ? source.sizeBytes() : source.sizeBytes() / sections() * begun;
  }

  @Override
  public Batches<Strings> readValues(int section) {
    sectionsBegun.incrementAndGet();
    return repeat(section, value);
  }

  @Override
  public Batches<int[]> readNumbers(int section, ValueNumbering numbering) {
    OptionalLong known = rows.rowsIn(section);
    if (known.isEmpty()) {
      return Input.super.readNumbers(section, numbering);
    }
    sectionsBegun.incrementAndGet();
    return repeatNumber(known.getAsLong(), numbering);
  }

  @Override
  public Batches<int[]> readNumbers(RowGroups some, ValueNumbering numbering) {
    return repeatNumber(some.rows(), numbering);
  }

  private Batches<int[]> repeatNumber(long times, ValueNumbering numbering) {
    Strings cell = new Strings();
    if (value != null) {
      cell.add(value, 0, value.length);
    }
    return new Batches<>() {
      private long left = times;
      private int[] numbers = {};

      @Override
      public int @Nullable [] next() {
        int count = (int) Math.min(left, ROWS);
        left -= count;
        if (count > 0 && count != numbers.length) {
          numbers = new int[count];
          Arrays.fill(numbers, value == null ? ValueNumbering.NULL : numbering.numberOf(cell, 0));
        }
        return count == 0 ? null : numbers;
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public Batches<Codes> readCodes(int section) {
    long code =
        value == null || value.length == 0
            ? Codes.NONE
            : Decimals.parseCode(value, 0, value.length);
    if (code < 0) {
      throw source.invalid("its folder " + Columns.show(folder) + " does not name a code.");
    }
    Batches<Strings> texts = readValues(section);
    return new Batches<>() {
      @Override
      public @Nullable Codes next() {
        Strings batch = texts.next();
        return batch == null
            ? null
            : new Codes(
                IntStream.range(0, batch.count())
                    .mapToLong(row -> batch.isNull(row) ? Codes.NONE : code)
                    .toArray());
      }

      @Override
      public void close() {
        texts.close();
      }
    };
  }

  @Override
  public Batches<Strings> repeat(int section, byte @Nullable [] other) {
    return rows.repeat(section, other);
  }

  /** A column of the file's own knows best how the file is written. */
  @Override
  public Rewrite rewrite(List<Input> columns, NewColumn kind, Layout layout) {
    return columns.stream()
        .filter(column -> !(column instanceof Partition))
        .map(TableFile.class::cast)
        .findFirst()
        .orElse(rows)
        .rewrite(columns, kind, layout);
  }
}
