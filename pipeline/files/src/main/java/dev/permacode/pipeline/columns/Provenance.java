package dev.permacode.pipeline.columns;

import dev.permacode.client.Mark;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.values.Doubt;
import dev.permacode.core.values.Doubts;
import dev.permacode.formats.Columns;
import dev.permacode.formats.Formats;
import dev.permacode.formats.NewColumn;
import dev.permacode.formats.Source;
import dev.permacode.pipeline.input.InputFile;
import dev.permacode.pipeline.input.Listed;
import dev.permacode.pipeline.manifest.Origin;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Whose codes some files hold together, by their manifests and by the marks inside them. Codes that
 * nothing tells of are taken as they are.
 *
 * @param holder the file that has the latest of the marks
 */
public record Provenance(@Nullable Origin origin, String holder) {
  private static final Provenance UNKNOWN = new Provenance(null, "");

  /** Refuses codes of two dictionaries or histories, and a column that is known not to be codes. */
  public static Provenance ofColumns(List<Column> columns, Doubts doubts) {
    Provenance all = UNKNOWN;
    for (Column column : columns) {
      Origin origin = originOf(column);
      if (origin == null) {
        checkMayHoldCodes(column, doubts);
      }
      all = all.and(origin, column.source());
    }
    return all;
  }

  /** Refuses codes of two dictionaries or histories. */
  public static Provenance ofBitmaps(List<InputFile> files) {
    Provenance all = UNKNOWN;
    for (InputFile file : files) {
      all = all.and(file.listed() == null ? null : file.listed().account().origin(), file.source());
    }
    return all;
  }

  private Provenance and(@Nullable Origin other, Source source) {
    if (other == null) {
      return this;
    }
    if (origin == null) {
      return new Provenance(other, source.name());
    }
    Mark later =
        origin.mark().merge(origin.describe(holder), other.mark(), other.describe(source.name()));
    return later.equals(origin.mark()) ? this : new Provenance(other, source.name());
  }

  public void checkMixesWith(Snapshot snapshot) {
    if (origin == null) {
      return;
    }
    String identity = origin.mark().dictionary();
    if (!identity.equals(snapshot.mark().dictionary())) {
      throw PermacodeException.invalid(
          "%s holds codes from a different dictionary: %s, not those of %s (identity %s)."
                  .formatted(
                      holder,
                      (origin.dictionary() + " (identity " + identity + ")").strip(),
                      snapshot,
                      snapshot.mark().dictionary())
              + " Use the dictionary and cluster that made them.");
    }
    snapshot.checkMark(origin.mark(), holder);
  }

  /** Every column of the table that is known to hold codes. */
  static Map<String, Origin> codeColumnsOf(Column column) {
    Map<String, Origin> columns = new TreeMap<>();
    try {
      column
          .input()
          .marks()
          .forEach((name, text) -> columns.put(name, new Origin("", Mark.parse(text))));
    } catch (PermacodeException e) {
      throw new PermacodeException(e.kind(), column.source().name() + ": " + e.getMessage(), e);
    }
    Listed listed = column.file().listed();
    if (listed != null) {
      // The manifest knows the dictionary's name, but a file may have been put in its file's place.
      listed
          .account()
          .codeColumnsOf(listed.name())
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

  private static @Nullable Origin originOf(Column column) {
    Map<String, Origin> columns = codeColumnsOf(column);
    String name = column.input().columnName();
    Listed listed = column.file().listed();
    if (listed != null && columns.isEmpty() && !Formats.hasColumns(column.fileName())) {
      return listed.account().origin();
    }
    return name == null ? null : columns.get(name);
  }

  /**
   * Of a column that nothing calls codes. In a table whose codes are known, it is far more likely
   * to be raw ids. One that is named as codes are may be another program's, or {@code zip_code}.
   */
  private static void checkMayHoldCodes(Column column, Doubts doubts) {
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
    doubts.raise(new Doubt(column.source().name(), "", cause, remedy));
  }

  /** Refuses a column of codes, whose digits would get codes of their own for ever. */
  public static void checkHoldsValues(Column column) {
    Origin origin = originOf(column);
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
