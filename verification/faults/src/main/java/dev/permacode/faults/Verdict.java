package dev.permacode.faults;

import dev.permacode.faults.check.Checker;
import dev.permacode.faults.check.Counts;
import dev.permacode.faults.check.Event;
import dev.permacode.faults.check.RecordFormat;
import dev.permacode.faults.check.Violation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Checks records, and prints what they add up to. */
final class Verdict {
  private static final int VIOLATIONS_SHOWN = 10;

  private final Counts total = new Counts();
  private long violations;

  /** Returns whether this record is clean. */
  synchronized boolean judge(Path file) throws IOException {
    List<Event> record = RecordFormat.read(file);
    List<Violation> found = Checker.check(record);
    Counts counts = new Counts();
    counts.add(record);
    total.add(record);
    violations += found.size();
    System.out.printf("%s: %s, %,d violations%n", file, counts.summary(), found.size());
    found.stream().limit(VIOLATIONS_SHOWN).forEach(each -> System.out.println("  " + each));
    return found.isEmpty();
  }

  /** Returns the exit status. */
  synchronized int conclude(long leastFaults, long leastLoads) {
    System.out.printf("%n%s%n%s, %,d violations%n", total.table(), total.summary(), violations);
    boolean enough = total.faults() >= leastFaults && total.loads() >= leastLoads;
    if (!enough) {
      System.out.printf("Too few: it takes %,d faults and %,d loads.%n", leastFaults, leastLoads);
    }
    return violations == 0 && enough ? 0 : 1;
  }
}
