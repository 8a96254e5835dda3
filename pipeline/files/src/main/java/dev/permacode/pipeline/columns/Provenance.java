package dev.permacode.pipeline.columns;

import dev.permacode.client.Mark;
import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Columns;
import dev.permacode.formats.Formats;
import dev.permacode.formats.Input;
import dev.permacode.formats.NewColumn;
import dev.permacode.formats.ReadOptions;
import dev.permacode.formats.bitmap.BitmapFormat;
import dev.permacode.pipeline.dataset.FileRecord;
import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.dataset.NamedMark;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Whose codes files hold, by their manifests and by the marks inside them. */
public final class Provenance {
  private Provenance() {}

  /** Refuses a column that is known not to be codes. */
  public static Origins ofCodes(List<Column> columns, ReadOptions options) {
    return of("codes", columns, unmarked -> checkMayHoldCodes(unmarked, options.exact()));
  }

  /** A column that names groups may itself hold codes. */
  public static Origins ofGroups(List<Column> columns) {
    return of("groups", columns, _ -> {});
  }

  public static Origins ofTablesOfBitmaps(List<Column> columns) {
    return of("codes", columns, _ -> {});
  }

  private static Origins of(String what, List<Column> columns, Consumer<Column> unmarked) {
    Origins origins = new Origins(what);
    for (Column column : columns) {
      if (isEmptyBucket(column)) {
        continue;
      }
      NamedMark origin = originOf(column);
      if (origin == null) {
        unmarked.accept(column);
      }
      if (origin != null || mayHaveCells(column)) {
        origins.add(origin, column.source().name());
      }
      if (origin != null && !column.input().copiedMarks().isEmpty()) {
        origins.addPossibleCopy(column);
      }
      for (Mark mark : marksInside(column, column.input().columnName())) {
        if (origin != null && !mark.abridged().equals(origin.mark().abridged())) {
          origins.add(new NamedMark("", mark), "another mark in " + column.source().name());
        }
      }
    }
    return origins;
  }

  /** It has no columns, to say which of its table's hold codes, or whose. */
  private static boolean isEmptyBucket(Column column) {
    return column.source().sizeBytes() == 0;
  }

  private static boolean mayHaveCells(Column column) {
    Input input = column.input();
    return input.sections() > 0
        && (input.columnName() != null || !Formats.hasColumns(column.fileName()));
  }

  /** Adds to the origins, and returns them. An empty bitmap has none. */
  public static Origins ofBitmaps(List<InputFile> files, Origins origins) {
    Set<NamedMark> told = new HashSet<>();
    for (InputFile file : files) {
      NamedMark origin = file.listed() == null ? null : file.listed().origin();
      if (origin != null
          ? told.add(origin)
          : !origins.hasUnknown() && BitmapFormat.count(file.source()) > 0) {
        origins.add(origin, file.source().name());
      }
    }
    return origins;
  }

  private static List<Mark> marksInside(Column table, @Nullable String name) {
    List<String> texts = name == null ? null : table.input().marks().get(name);
    try {
      return texts == null ? List.of() : texts.stream().map(Mark::parse).toList();
    } catch (PermacodeException e) {
      throw new PermacodeException(e.kind(), table.source().name() + ": " + e.getMessage(), e);
    }
  }

  /** Every column of the table that is known to hold codes, with the latest of its marks. */
  static Map<String, NamedMark> codeColumnsOf(Column column) {
    Map<String, NamedMark> columns = new TreeMap<>();
    for (String name : column.input().marks().keySet()) {
      columns.put(name, new NamedMark("", Mark.latest(marksInside(column, name)).orElseThrow()));
    }
    FileRecord listed = column.file().listed();
    if (listed != null) {
      // The manifest knows the dictionary's name, but a file may have been put in its file's place.
      listed
          .codeColumns()
          .forEach(
              (name, origin) ->
                  columns.merge(
                      name,
                      origin,
                      (inside, _) ->
                          inside.mark().abridged().equals(origin.mark().abridged())
                              ? origin
                              : inside));
    }
    return columns;
  }

  static @Nullable NamedMark originOf(Column column) {
    Map<String, NamedMark> columns = codeColumnsOf(column);
    String name = column.input().columnName();
    FileRecord listed = column.file().listed();
    if (listed != null && columns.isEmpty() && !Formats.hasColumns(column.fileName())) {
      return listed.origin();
    }
    return name == null ? null : columns.get(name);
  }

  /**
   * Of a column that nothing calls codes. In a table whose codes are known, it is far more likely
   * to be raw ids. One that is named as codes are may be another program's, or {@code zip_code}.
   */
  private static void checkMayHoldCodes(Column column, boolean exact) {
    List<String> known = List.copyOf(codeColumnsOf(column).keySet());
    String name = column.input().columnName();
    boolean namedAsCodes = name != null && name.endsWith(NewColumn.CODE.nameFor(""));
    if (name == null || known.isEmpty()) {
      boolean nothingTells =
          column.file().listed() == null || (name == null && Formats.hasColumns(column.fileName()));
      if (!nothingTells && !namedAsCodes) {
        throw column.source().invalid("decode wrote it, and it holds values, not codes.");
      }
      return;
    }
    String cause =
        "the column %s %s codes."
            .formatted(Columns.show(name), namedAsCodes ? "is not known to hold" : "does not hold");
    String remedy = "Those are in %s: check --column.".formatted(Columns.list(known));
    if (!namedAsCodes) {
      throw column.source().invalid(cause + " " + remedy);
    }
    if (!exact) {
      throw column.source().invalid(cause + " " + remedy + ReadOptions.OR_EXACT);
    }
  }

  /** Refuses a column of codes, whose digits would get codes of their own for ever. */
  public static void checkHoldsValues(Column column) {
    NamedMark origin = isEmptyBucket(column) ? null : originOf(column);
    if (origin != null) {
      String name = column.input().columnName();
      throw column
          .source()
          .invalid(
              "%s holds codes%s, and not values. Check the PATH and --column, or decode it first."
                  .formatted(
                      name == null ? "it" : "the column " + Columns.show(name),
                      origin.dictionary().isEmpty() ? "" : " of " + origin.dictionary()));
    }
  }
}
