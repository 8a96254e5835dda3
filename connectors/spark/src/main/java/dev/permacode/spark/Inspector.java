package dev.permacode.spark;

import dev.permacode.client.values.Inspection;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Doubt;
import dev.permacode.core.values.Doubts;
import dev.permacode.core.values.Reading;
import dev.permacode.core.values.Wording;
import dev.permacode.spark.plan.Provenance;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns a partition's cells into values, and puts them to the checks. Each file that Spark shows is
 * judged by itself, so that an odd one stands out. Files and partitions that have too few rows for
 * that are also judged together, on the driver.
 */
final class Inspector {
  /** In words that hold for Java, Scala and Python alike. */
  static final Wording WORDING = new Wording("the option exact", "the option as, set to \"%s\"");

  private static final int FEW_ROWS = 64;
  private static final int MOST_SCRAP_BYTES = 512;
  private static final int PARTITIONS_WITH_SCRAPS = 1024;

  private final int partition;
  private final Reading reading;
  private final Doubts doubts;
  private final Function<Strings, Codes> dictionary;
  private final List<byte[]> scraps = new ArrayList<>();
  private Inspection.@Nullable Section section;
  private String file = "";

  Inspector(int partition, Reading reading, Function<Strings, Codes> dictionary) {
    this.partition = partition;
    this.reading = reading;
    this.doubts = new Doubts(reading, WORDING);
    this.dictionary = dictionary;
  }

  /** The values of the next cells, which are from this file or, if it is empty, from none. */
  Strings read(Strings cells, String from) {
    boolean begins = section == null || !from.equals(file);
    if (begins) {
      endSection();
      file = from;
      String name = "Partition " + partition + (from.isEmpty() ? "" : ", from " + from);
      section = begin(new Inspection.Subject(name), reading, doubts, dictionary);
    }
    Strings values = Objects.requireNonNull(section).read(cells);
    if (begins && values.count() < FEW_ROWS && partition < PARTITIONS_WITH_SCRAPS) {
      keepScraps(values);
    }
    return values;
  }

  private void keepScraps(Strings values) {
    for (int row = 0; row < values.count() && scraps.size() < FEW_ROWS; row++) {
      if (!values.isNull(row) && values.length(row) <= MOST_SCRAP_BYTES) {
        int start = values.start(row);
        scraps.add(Arrays.copyOfRange(values.bytes(), start, start + values.length(row)));
      }
    }
  }

  private void endSection() {
    if (section != null) {
      section.end();
    }
  }

  /** Throws if the partition is refused. Returns the values for {@link #judgeTogether}. */
  List<byte[]> end() {
    endSection();
    return scraps;
  }

  /** Refuses a column that is known to hold codes. */
  static void judgeOrigin(Provenance column, Reading reading) {
    Doubts doubts = new Doubts(reading, WORDING);
    if (doubts.areHeard()) {
      for (String holder : Marks.along(column).values()) {
        doubts.raise(
            new Doubt(
                "The frame",
                "",
                "these are codes already, as the mark on " + holder + " shows.",
                "Load the column of their values."));
      }
    }
  }

  static void judgeTogether(
      List<byte[]> scraps, Reading reading, Function<Strings, Codes> dictionary) {
    Strings values = new Strings();
    scraps.forEach(value -> values.add(value, 0, value.length));
    Inspection.Subject subject = new Inspection.Subject("The frame", row -> "", false);
    Inspection.Section all = begin(subject, reading, new Doubts(reading, WORDING), dictionary);
    all.read(values);
    all.end();
  }

  private static Inspection.Section begin(
      Inspection.Subject subject,
      Reading reading,
      Doubts doubts,
      Function<Strings, Codes> dictionary) {
    return new Inspection(subject, reading, doubts, 1, dictionary).section(0);
  }
}
