package dev.permacode.formats.text;

import static dev.permacode.formats.text.OutputStyle.LINE_FEED;
import static dev.permacode.formats.text.OutputStyle.NOTHING;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Columns;
import dev.permacode.formats.Input.Layout;
import dev.permacode.formats.NewColumn;
import dev.permacode.formats.Utf8;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.JsonStringEncoder;

/** JSON Lines. The columns are the objects' top-level fields, and a missing field is a null. */
final class JsonDialect implements Dialect {
  private static final int MOST_NAMES_KEPT = 1000;

  /** Not one at the start: _id is another field than id. */
  private static final Pattern SEPARATORS = Pattern.compile("\\s|(?<=.)[_-]");

  private final TextFile file;
  private final long start;
  private final String column;
  private final boolean mustBeAlone;
  private final List<String> firstNames;

  /** With no header to ask, every row that is read is checked for the output's new column. */
  private volatile @Nullable String newName;

  private JsonDialect(
      TextFile file, long start, List<String> firstNames, String column, boolean mustBeAlone) {
    this.file = file;
    this.start = start;
    this.firstNames = firstNames;
    this.column = column;
    this.mustBeAlone = mustBeAlone;
  }

  /** Reads as far as the first row that has the column. */
  static Dialect open(TextFile file, @Nullable String column) {
    int start = ByteOrderMark.skip(file.head());
    Set<String> names = new LinkedHashSet<>();
    try (Window window = file.window(Span.from(start))) {
      Rows rows = new JsonRows(window, file.options().kind(), name -> note(name, names, column));
      boolean hasObjects = false;
      try {
        while (rows.next()) {
          hasObjects |= rows.rowEnd > rows.rowStart;
          if (column == null ? !names.isEmpty() : names.contains(column)) {
            break;
          }
        }
      } catch (BadRow e) {
        throw file.errorAt(rows.rowOffset(), 0, e);
      }
      if (!hasObjects) {
        return PlainDialect.withoutColumns(file, window.offsetOf(window.limit));
      }
    }
    List<String> found = List.copyOf(names);
    if (column != null) {
      return new JsonDialect(file, start, found, column, false);
    }
    if (found.isEmpty()) {
      throw noFields(file);
    }
    String only = found.get(Columns.choose(file.source(), found, null));
    return new JsonDialect(file, start, found, only, true);
  }

  private static PermacodeException noFields(TextFile file) {
    return file.source()
        .invalid(
            "none of its objects has a field, so the column never appears. If its rows are all"
                + " null, give it together with the other files, and with --column.");
  }

  @Override
  public @Nullable PermacodeException absence() {
    if (firstNames.contains(column)) {
      return null;
    }
    return firstNames.isEmpty()
        ? noFields(file)
        : Columns.missing(file.source(), firstNames, column);
  }

  /** A row without the field is a null, unless it has the field under another spelling. */
  @Override
  public Consumer<Rows> watch() {
    Set<String> cleared = new HashSet<>();
    return row -> {
      for (String name : row.fieldsInsteadOfValue()) {
        if (!cleared.contains(name) && lettersOf(name).equals(lettersOf(column))) {
          file.raise(
              new Suspicion(
                  row.rowOffset(),
                  "the row has no field %s, and would be a null, but it has %s."
                      .formatted(Columns.show(column), Columns.show(name)),
                  "Write the field under one name."));
        }
        if (cleared.size() < MOST_NAMES_KEPT) {
          cleared.add(name);
        }
      }
    };
  }

  private static String lettersOf(String name) {
    return SEPARATORS.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
  }

  private static boolean note(String name, Set<String> names, @Nullable String column) {
    if (names.size() < MOST_NAMES_KEPT || name.equals(column)) {
      names.add(name);
    }
    return false;
  }

  @Override
  public String columnName() {
    return column;
  }

  @Override
  public boolean emptyMayBeNull() {
    return false;
  }

  @Override
  public List<Span> sections(int sectionBytes) {
    return file.splitAtLines(start, sectionBytes);
  }

  @Override
  public Rows rows(Window window) {
    String taken = newName;
    return new JsonRows(window, file.options().kind(), name -> isWanted(name, taken));
  }

  @Override
  public Rows rowsToCopy(Window window) {
    return new JsonLines(window);
  }

  private boolean isWanted(String name, @Nullable String taken) {
    if (name.equals(column)) {
      return true;
    }
    if (mustBeAlone) {
      throw new BadRow(
          "the file has the columns "
              + Columns.show(column)
              + " and "
              + Columns.show(name)
              + ". Choose one with --column.");
    }
    if (taken != null && Columns.clash(name, taken)) {
      throw new BadRow(Columns.alreadyHas(name, taken));
    }
    return false;
  }

  @Override
  public OutputStyle output(NewColumn newColumn, Layout layout) {
    String name = newColumn.nameFor(column);
    boolean whole = layout == Layout.WHOLE_TABLE;
    if (whole) {
      Columns.checkAbsent(file.source(), firstNames, name);
      newName = name;
    }
    Sink opening = new Sink();
    if (!whole) {
      opening.add('{');
    }
    writeEscaped(name, opening);
    opening.add(':');
    return new OutputStyle(
        NOTHING,
        whole,
        opening.toArray(),
        "null".getBytes(UTF_8),
        "}\n".getBytes(UTF_8),
        LINE_FEED,
        JsonDialect::writeValue);
  }

  private static void writeValue(byte[] bytes, int start, int end, Sink out) {
    if (!Utf8.isValid(bytes, start, end - start)) {
      throw new BadRow("JSON can't hold the value, because it is not valid UTF-8. Use CSV.");
    }
    if (ByteSearch.findJsonEscape(bytes, start, end) < end) {
      writeEscaped(new String(bytes, start, end - start, UTF_8), out);
      return;
    }
    out.add('"');
    out.add(bytes, start, end);
    out.add('"');
  }

  private static void writeEscaped(String text, Sink out) {
    StringBuilder json = new StringBuilder("\"");
    JsonStringEncoder.getInstance().quoteAsString(text, json);
    out.add(json.append('"').toString().getBytes(UTF_8));
  }
}
