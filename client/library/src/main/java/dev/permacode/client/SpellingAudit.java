package dev.permacode.client;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Cells;
import dev.permacode.core.values.ValueKind;

/** Checks that reading a version's strings as a kind would leave each of them as it is. */
record SpellingAudit(Snapshot version, ValueKind kind) {
  private static final int BATCH = 8192;

  /** Passes over so many of the first strings. */
  void checkFrom(long first, Scheduler scheduler) {
    long strings = kind == ValueKind.BYTES ? 0 : Math.max(0, version.count() - first);
    scheduler.parallel(
        Math.toIntExact((strings + BATCH - 1) / BATCH),
        batch -> check(first + (long) batch * BATCH));
  }

  private void check(long from) {
    Codes codes = new Codes(version.codes(from, from + BATCH).toArray());
    Strings values = version.decode(codes);
    Strings respelled = new Strings();
    for (int row = 0; row < values.count(); row++) {
      if (!kind.isCanonical(values, row) && kind.addCanonical(values, row, respelled)) {
        throw PermacodeException.invalid(
            ("Code %d in %s is %s, which as %s would be %s and have another code. The dictionary"
                    + " is unchanged.")
                .formatted(
                    codes.get(row),
                    version,
                    Cells.show(Cells.of(values, row)),
                    kind,
                    Cells.show(Cells.of(respelled, 0))));
      }
    }
  }
}
