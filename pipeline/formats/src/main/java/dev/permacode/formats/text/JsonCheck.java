package dev.permacode.formats.text;

import dev.permacode.formats.Columns;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** A JSON row without the field is a null, unless the file shows that its id is elsewhere. */
final class JsonCheck implements RowCheck, FileEvidence.Part<JsonCheck> {
  /** Not one at the start: _id is another field than id. */
  private static final Pattern SEPARATORS = Pattern.compile("\\s|(?<=.)[_-]");

  private static final List<String> ONLY_AN_ERROR = List.of("exception");

  /** The rows that have some field. */
  private static final class Extent {
    private long rows;
    private long first = Long.MAX_VALUE;
    private long last = -1;
    private boolean isBesideColumn;

    void add(long offset) {
      rows++;
      first = Math.min(first, offset);
      last = Math.max(last, offset);
    }

    Extent add(Extent other) {
      rows += other.rows;
      first = Math.min(first, other.first);
      last = Math.max(last, other.last);
      isBesideColumn |= other.isBesideColumn;
      return this;
    }
  }

  private final TextFile file;
  private final String column;
  private final Consumer<JsonCheck> whenRead;
  private final AlreadyUtf8 alreadyUtf8;
  private final Extent ofColumn = new Extent();
  private final Map<String, Extent> ofOthers = new HashMap<>();

  /** Most rows have the fields of the one before, and need no second look. */
  private List<String> lastBesideColumn = List.of();

  JsonCheck(TextFile file, String column, Consumer<JsonCheck> whenRead) {
    this.file = file;
    this.column = column;
    this.whenRead = whenRead;
    alreadyUtf8 = new AlreadyUtf8(file);
  }

  @Override
  public void check(Rows row) {
    JsonRows object = (JsonRows) row;
    List<String> names = object.otherFields();
    if (!object.hasColumn()) {
      checkNull(object);
      return;
    }
    ofColumn.add(row.rowOffset());
    alreadyUtf8.add(row);
    if (!areAsBefore(names)) {
      lastBesideColumn = List.copyOf(names);
      names.forEach(name -> extentOf(name).isBesideColumn = true);
    }
  }

  /** With no iterator, which would take a tenth of a row's time. */
  private boolean areAsBefore(List<String> names) {
    boolean same = names.size() == lastBesideColumn.size();
    for (int i = 0; same && i < names.size(); i++) {
      same = names.get(i).equals(lastBesideColumn.get(i));
    }
    return same;
  }

  private void checkNull(JsonRows row) {
    if (row.valueOnPath() != null) {
      throw lacking("its field %s is a value, and not an object", row.valueOnPath());
    }
    if (row.otherFields().equals(ONLY_AN_ERROR)) {
      FailedExport.refuseIfError(row);
    }
    for (String name : row.otherFields()) {
      Extent extent = extentOf(name);
      if (extent.rows == 0 && lettersOf(name).equals(lettersOf(column))) {
        throw lacking("it has %s", name);
      }
      extent.add(row.rowOffset());
    }
  }

  private BadRow lacking(String evidence, String name) {
    return BadRow.unlessExact(
        "the row has no field %s, and would be a null, but %s. Write the field under one name."
            .formatted(Columns.show(column), evidence.formatted(Columns.show(name))));
  }

  private Extent extentOf(String name) {
    return hasTooManyNames()
        ? ofOthers.getOrDefault(name, new Extent())
        : ofOthers.computeIfAbsent(name, _ -> new Extent());
  }

  private boolean hasTooManyNames() {
    return ofOthers.size() > JsonDialect.MOST_NAMES_KEPT;
  }

  private static String lettersOf(String name) {
    return SEPARATORS.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
  }

  @Override
  public void finish() {
    whenRead.accept(this);
  }

  @Override
  public void add(JsonCheck other) {
    ofColumn.add(other.ofColumn);
    alreadyUtf8.add(other.alreadyUtf8);
    other.ofOthers.forEach((name, extent) -> extentOf(name).add(extent));
  }

  /** A renamed field ends for good where one starts that was never beside it, or the reverse. */
  @Override
  public void judge() {
    alreadyUtf8.judge();
    if (ofColumn.rows == 0 || file.framing().allowsAbsent() || hasTooManyNames()) {
      return;
    }
    ofOthers.forEach(
        (name, other) -> {
          if (!other.isBesideColumn
              && other.rows >= ValueProfile.ENOUGH_VALUES
              && (other.first > ofColumn.last || other.last < ofColumn.first)) {
            throw file.errorAt(
                other.first,
                0,
                BadRow.unlessExact(
                    "from here, %d rows have %s and no %s, as if the field was renamed. Write it under one name, or use --allow-absent if those rows are nulls."
                        .formatted(other.rows, Columns.show(name), Columns.show(column))));
          }
        });
  }
}
