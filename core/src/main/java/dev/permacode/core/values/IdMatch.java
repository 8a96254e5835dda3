package dev.permacode.core.values;

import dev.permacode.core.strings.Strings;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Holds the value beside a code against the one that the code stands for. */
public final class IdMatch {
  private IdMatch() {}

  /**
   * Whether two cells are one id by any kind, since the load that gave the code may have had its
   * own {@code --as}.
   */
  public static boolean byAnyKind(Strings some, int row, Strings others, int otherRow) {
    String one = Cells.of(some, row);
    String other = Cells.of(others, otherRow);
    return one.equals(other) || !Collections.disjoint(idsIn(one), idsIn(other));
  }

  private static List<String> idsIn(String cell) {
    return Stream.concat(
            Stream.of(ValueKind.values()).flatMap(kind -> kind.canonical(cell).stream()),
            Stream.of(cell).filter(raw -> raw.length() == Uuids.BYTES).map(Uuids::ofRaw))
        .toList();
  }
}
