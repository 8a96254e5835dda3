package dev.permacode.client.values;

import dev.permacode.client.values.Check.Finding;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Cells;
import dev.permacode.core.values.Doubt;
import dev.permacode.core.values.Doubts;
import dev.permacode.core.values.Reading;
import dev.permacode.core.values.Wording;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Turns one source's cells into values, and puts them to every {@link Check}. A source is a file, a
 * partition or a stream, in sections that different threads may read. The verdict comes when the
 * last section ends, so end all of them before asking for a commit.
 */
public final class Inspection {
  /**
   * Where the cells come from.
   *
   * @param name such as a file's
   * @param places names a row, given its index from 0
   * @param emptyMayBeNull whether its writer may have written a null as an empty string
   */
  public record Subject(String name, LongFunction<String> places, boolean emptyMayBeNull) {
    /** One that has nulls of its own, and whose rows count from 1. */
    public Subject(String name) {
      this(name, false);
    }

    public Subject(String name, boolean emptyMayBeNull) {
      this(name, index -> "row " + (index + 1), emptyMayBeNull);
    }
  }

  private final Subject subject;
  private final Reading reading;
  private final Doubts doubts;
  private final Function<Strings, Codes> dictionary;
  private final List<Section> sections = new ArrayList<>();
  private int unended;

  /** {@code dictionary} finds values at one version, such as {@code snapshot::find}. */
  public Inspection(
      Subject subject,
      Reading reading,
      Doubts doubts,
      int sections,
      Function<Strings, Codes> dictionary) {
    this.subject = subject;
    this.reading = reading;
    this.doubts = doubts;
    this.dictionary = dictionary;
    this.unended = sections;
    for (int index = 0; index < sections; index++) {
      this.sections.add(new Section(index));
    }
  }

  /** Sets up the checks, which is slow in a new JVM, so that a spare core can do it early. */
  public static void preload() {
    Doubts doubts = new Doubts(Reading.DEFAULT, Wording.COMMAND);
    Function<Strings, Codes> empty = values -> new Codes(new long[values.count()]);
    Section section = new Inspection(new Subject(""), Reading.DEFAULT, doubts, 1, empty).section(0);
    section.read(Strings.of(List.of("1", "00000000-0000-4000-8000-000000000000")));
    section.end();
  }

  /** They are numbered from 0, in row order. */
  public Section section(int index) {
    return sections.get(index);
  }

  private synchronized boolean isLastToEnd() {
    return --unended == 0;
  }

  private void conclude() {
    Sample sample = new Sample(0);
    List<Cell> oddities = new ArrayList<>();
    long earlierRows = 0;
    for (Section section : sections) {
      if (section.ofAnotherKind != null) {
        throw refusal(section.ofAnotherKind.after(earlierRows));
      }
      sample.join(section.sample, earlierRows);
      for (Cell oddity : section.oddities.cells()) {
        oddities.add(oddity.after(earlierRows));
      }
      earlierRows += section.rows;
      section.sample.clear();
    }
    Evidence evidence =
        new Evidence(
            distinct(sample.cells()), distinct(oddities), subject.emptyMayBeNull(), dictionary);
    for (Check check : Check.ALL) {
      if (doubts.areHeard()) {
        Optional<Finding> finding = check.examine(evidence, doubts.wording());
        finding.ifPresent(found -> doubts.raise(at(found.cell(), found.cause(), found.remedy())));
      }
    }
  }

  private static List<Cell> distinct(List<Cell> cells) {
    Set<String> seen = new HashSet<>();
    return cells.stream().filter(cell -> seen.add(cell.value())).toList();
  }

  /** No doubt, since there is no way to take this cell as it is. */
  private PermacodeException refusal(Cell cell) {
    String remedy =
        NullMarkers.isOne(cell.value())
            ? "It looks like a null. " + doubts.wording().makeNull(cell.value())
            : "Correct the input.";
    return PermacodeException.invalid(
        at(cell, "the value " + reading.whyNot(cell.value()), remedy).toString());
  }

  private Doubt at(Cell cell, String cause, String remedy) {
    return new Doubt(subject.name(), subject.places().apply(cell.row()), cause, remedy);
  }

  /** Consecutive rows, for one thread at a time. */
  public final class Section {
    private final Sample sample;
    private final Oddities oddities = new Oddities();
    private @Nullable Cell ofAnotherKind;
    private long rows;

    private Section(int index) {
      sample = new Sample(index);
    }

    /** The next cells' values. They are the same list if none differs. */
    public Strings read(Strings cells) {
      Strings values =
          reading.values(
              cells,
              row -> {
                if (ofAnotherKind == null) {
                  ofAnotherKind = new Cell(rows + row, Cells.of(cells, row));
                }
              });
      if (doubts.areHeard()) {
        oddities.pickFrom(values, rows);
        sample.drawFrom(values, rows);
      }
      rows += values.count();
      return values;
    }

    /** Call it once. For the last section to end, it throws if the source is refused. */
    public void end() {
      if (isLastToEnd()) {
        conclude();
      }
    }
  }
}
