package dev.permacode.pipeline.columns;

import dev.permacode.core.MarkSeals;
import dev.permacode.core.strings.Codes;
import dev.permacode.formats.Batches;
import dev.permacode.pipeline.dataset.FileRecord;
import dev.permacode.pipeline.dataset.NamedMark;
import java.util.List;
import java.util.Map;

/** Marks that another program has copied, perhaps onto other codes. See {@link MarkSeals}. */
final class CopiedMarks {
  private CopiedMarks() {}

  /** Whether the file's manifest gives that column the mark that the file has for it. */
  static boolean isListed(Column table, String name, NamedMark origin) {
    FileRecord listed = table.file().listed();
    return listed != null && origin.equals(listed.codeColumns().get(name));
  }

  /** By the footer and the manifest alone. */
  private static boolean isCopy(Column table, String name, NamedMark origin) {
    return table.input().copiedMarks().containsKey(name) && !isListed(table, name, origin);
  }

  /** The columns of codes that an output's manifest may vouch for, if it keeps them. */
  static Map<String, NamedMark> withoutCopies(Column table) {
    Map<String, NamedMark> columns = Provenance.codeColumnsOf(table);
    columns.entrySet().removeIf(it -> isCopy(table, it.getKey(), it.getValue()));
    return columns;
  }

  /** Whether the chosen column's mark is a copy that no seal fits. That may take reading it. */
  static boolean isUnsealed(Column codes) {
    String name = codes.input().columnName();
    List<String> seals = name == null ? null : codes.input().copiedMarks().get(name);
    if (seals == null || withoutCopies(codes).containsKey(name)) {
      return false;
    }
    return seals.isEmpty() || !sealOf(codes).fitsAny(seals);
  }

  private static MarkSeals.OfCodes sealOf(Column column) {
    MarkSeals.OfCodes seal = new MarkSeals.OfCodes();
    for (int section = 0; section < column.input().sections(); section++) {
      try (Batches<Codes> batches = column.input().readCodes(section)) {
        for (Codes codes; (codes = batches.next()) != null; ) {
          for (long code : codes.array()) {
            seal.add(code);
          }
        }
      }
    }
    return seal;
  }

  /** Refuses such a column, unless the user vouches for it. */
  static void refuse(Column codes) {
    Origins.needWord(
        false,
        ("Another program has copied the mark of %s in %s. Files that are joined keep only the first"
                + " one's mark, so some codes may be from another dictionary or history. If their"
                + " values are beside them, `permacode mark` checks them and marks a copy.")
            .formatted(codes.input().columnName(), codes.source().name()));
  }
}
