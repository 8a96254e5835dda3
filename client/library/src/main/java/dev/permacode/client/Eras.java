package dev.permacode.client;

import dev.permacode.core.protocol.Lineage;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A mark's eras, oldest first, as {@code ,ID@FIRST_VERSION} for each. They stay text, which a
 * year's marks can share. In an abridged list the first id is {@code ...}, and stands for many
 * eras.
 */
final class Eras {
  static final String LEFT_OUT = "...";

  /** The era of the versions before the first. */
  private static final String ZERO = "0";

  private static final int ID_DIGITS = 16;
  private static final int KEPT_IF_ABRIDGED = 12;

  /** Marks that are read in a row mostly have the same eras. */
  private static volatile String lastChecked = "";

  private Eras() {}

  static String of(List<Lineage.Era> eras) {
    return eras.stream()
        .map(era -> "," + HexFormat.of().toHexDigits(era.id()) + "@" + era.firstVersion())
        .collect(Collectors.joining());
  }

  /** Fails with an {@link IllegalArgumentException} unless they can lead up to the version. */
  static void check(String eras, long version) {
    if (!eras.equals(lastChecked)) {
      checkEach(eras);
      lastChecked = eras;
    }
    require(eras.isEmpty() || firstVersion(eras, before(eras, eras.length())) <= version);
  }

  private static void checkEach(String eras) {
    long previous = 0;
    for (int at = 0; at < eras.length(); at = next(eras, at)) {
      int idEnd = eras.indexOf('@', at);
      require(eras.charAt(at) == ',' && idEnd > at && idEnd < next(eras, at));
      if (idEnd - at - 1 == ID_DIGITS) {
        HexFormat.fromHexDigitsToLong(eras, at + 1, idEnd);
      } else {
        require(at == 0 && isAbridged(eras) && next(eras, at) < eras.length());
      }
      long first = firstVersion(eras, at);
      require(first > previous);
      previous = first;
    }
  }

  private static void require(boolean holds) {
    if (!holds) {
      throw new IllegalArgumentException("These are not a mark's eras.");
    }
  }

  static String idAt(String eras, long version) {
    int found = -1;
    for (int low = 0, high = eras.length(); low < high; ) {
      int at = before(eras, (low + high) / 2 + 1);
      if (firstVersion(eras, at) <= version) {
        found = at;
        low = next(eras, at);
      } else {
        high = at;
      }
    }
    return found < 0 ? ZERO : eras.substring(found + 1, eras.indexOf('@', found));
  }

  static LongStream firstVersions(String eras) {
    return starts(eras).mapToLong(at -> firstVersion(eras, at));
  }

  static String abridged(String eras) {
    int kept = eras.length();
    for (int count = 0; count < KEPT_IF_ABRIDGED; count++) {
      kept = before(eras, kept);
    }
    return kept <= next(eras, 0)
        ? eras
        : "," + LEFT_OUT + "@" + firstVersion(eras, 0) + eras.substring(kept);
  }

  /** With the eras that the later list leaves out, as far as one that leads to it has them. */
  static String filledIn(String later, String earlier) {
    if (!isAbridged(later) || earlier.isEmpty()) {
      return later;
    }
    int kept = next(later, 0);
    long known = firstVersion(later, kept);
    int end =
        starts(earlier)
            .filter(at -> firstVersion(earlier, at) >= known)
            .findFirst()
            .orElse(earlier.length());
    return earlier.substring(0, end) + later.substring(kept);
  }

  private static boolean isAbridged(String eras) {
    return eras.startsWith("," + LEFT_OUT + "@");
  }

  // An era is known by the position of its comma.

  private static IntStream starts(String eras) {
    return IntStream.iterate(0, at -> at < eras.length(), at -> next(eras, at));
  }

  private static int next(String eras, int at) {
    int comma = eras.indexOf(',', at + 1);
    return comma < 0 ? eras.length() : comma;
  }

  private static int before(String eras, int at) {
    return eras.lastIndexOf(',', at - 1);
  }

  private static long firstVersion(String eras, int at) {
    return Long.parseLong(eras, eras.indexOf('@', at) + 1, next(eras, at), 10);
  }
}
