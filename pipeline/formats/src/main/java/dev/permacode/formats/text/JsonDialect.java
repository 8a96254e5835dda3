package dev.permacode.formats.text;

import static dev.permacode.formats.text.OutputStyle.LINE_FEED;
import static dev.permacode.formats.text.OutputStyle.NOTHING;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.formats.Columns;
import dev.permacode.formats.Input.Layout;
import dev.permacode.formats.NewColumn;
import dev.permacode.formats.Utf8;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.JsonStringEncoder;

/** JSON Lines. The columns are the objects' fields, and a field that a row lacks is a null. */
final class JsonDialect implements Dialect {
  static final int MOST_NAMES_KEPT = 1000;

  private final TextFile file;
  private final long start;
  private final String column;
  private final boolean mustBeAlone;
  private final List<String> firstNames;

  /** With no header to ask, every row that is read is checked for the output's new columns. */
  private volatile List<String> newNames = List.of();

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
    long start = file.start();
    Set<String> names = new LinkedHashSet<>();
    try (Window window = file.window(Span.from(start))) {
      Rows rows = new JsonRows(window, file.options(), column, name -> note(name, names, column));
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
        return new PlainDialect(file, window.offsetOf(window.limit));
      }
    }
    List<String> found = List.copyOf(names);
    if (column != null) {
      return new JsonDialect(file, start, found, nameIn(file, found, column), false);
    }
    if (found.isEmpty()) {
      throw file.source()
          .invalid("none of its objects has a field. Name the column with --column.");
    }
    String only = found.get(Columns.choose(file.source(), found, null));
    return new JsonDialect(file, start, found, only, true);
  }

  /** Its column has a name that no valid row has: half of a surrogate pair. */
  static Dialect openRows(TextFile file) {
    return new JsonDialect(
        file, file.start(), List.of(), String.valueOf(Character.MIN_SURROGATE), false);
  }

  /** Spark leaves nulls out, so a file that never has the field may be all nulls, or renamed. */
  private static String nameIn(TextFile file, List<String> found, String column) {
    if (Columns.has(found, column)) {
      return found.get(Columns.choose(file.source(), found, column));
    }
    if (found.isEmpty() || file.framing().allowsAbsent()) {
      return column;
    }
    throw Columns.missing(
        file.source(),
        found,
        column,
        "Check --column. If its writer leaves nulls out, and it has only those, use --allow-absent.");
  }

  @Override
  public IntFunction<RowCheck> checks(int sections) {
    FileEvidence<JsonCheck> whole = new FileEvidence<>(sections);
    return section -> new JsonCheck(file, column, part -> whole.add(section, part));
  }

  private static boolean note(String name, Set<String> names, @Nullable String column) {
    if (names.size() < MOST_NAMES_KEPT || name.equalsIgnoreCase(column)) {
      names.add(name);
    }
    return false;
  }

  @Override
  public String columnName() {
    return column;
  }

  boolean lacksColumn() {
    return !firstNames.contains(column);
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
    List<String> taken = newNames;
    return new JsonRows(window, file.options(), column, name -> isWanted(name, taken));
  }

  @Override
  public Rows rowsToCopy(Window window, List<String> dropped) {
    return dropped.isEmpty() ? new JsonLines(window) : new JsonWithout(window, dropped);
  }

  private boolean isWanted(String name, List<String> taken) {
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
    for (int i = 0; i < taken.size(); i++) {
      if (Columns.clash(name, taken.get(i))) {
        throw new BadRow(Columns.alreadyHas(name, taken.get(i)));
      }
    }
    return false;
  }

  @Override
  public OutputStyle output(List<String> originals, NewColumn kind, Layout layout) {
    List<String> names = kind.namesFor(originals);
    boolean copies = layout != Layout.NEW_COLUMN_ONLY;
    Columns.checkAbsent(file.source(), copies ? firstNames : List.of(), names);
    if (copies) {
      newNames = names;
    }
    List<byte[]> openings = new ArrayList<>();
    for (String name : names) {
      ChunkSink opening = new ChunkSink();
      if (!openings.isEmpty()) {
        opening.add(',');
      } else if (!copies) {
        opening.add('{');
      }
      writeEscaped(name, opening);
      opening.add(':');
      openings.add(opening.toArray());
    }
    return new OutputStyle(
        NOTHING,
        copies,
        layout == Layout.WITHOUT_ORIGINALS ? originals : List.of(),
        openings,
        "null".getBytes(UTF_8),
        true,
        "}\n".getBytes(UTF_8),
        LINE_FEED,
        JsonDialect::writeValue);
  }

  private static void writeValue(byte[] bytes, int start, int end, ChunkSink out) {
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

  private static void writeEscaped(String text, ChunkSink out) {
    StringBuilder json = new StringBuilder("\"");
    JsonStringEncoder.getInstance().quoteAsString(text, json);
    out.add(json.append('"').toString().getBytes(UTF_8));
  }
}
