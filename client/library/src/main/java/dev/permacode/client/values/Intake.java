package dev.permacode.client.values;

import dev.permacode.client.Origin;
import dev.permacode.core.protocol.RuleState;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Cells;
import dev.permacode.core.values.Reading;
import dev.permacode.core.values.RowTally;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.Spelling;
import dev.permacode.core.values.SpellingScan;
import dev.permacode.core.values.Twins;
import dev.permacode.core.values.ValueKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Applies the rule to every row of one run, and keeps the run's {@link RowTally}. */
public final class Intake {
  /** A cell in more than this share of the invalid rows is sure to be counted. */
  private static final int COUNTED_CELLS = 4096;

  private record Row(Source source, long index, String cell) {
    RowTally.Example example() {
      return new RowTally.Example(cell, source.origin.place(index));
    }
  }

  private record Count(Row example, long rows) {}

  /** All of some rows that a verdict depends on. A tally's examples only go into messages. */
  public record Likeness(long rows, long invalid, List<Spelling> spellings) {}

  private final ValueReader reader;
  private final boolean exact;
  private final List<ValueKind> readAs;
  private final boolean needsSpellings;
  private final boolean spells;
  private final @Nullable Twins freshTwins;
  private final List<Source> sources = new ArrayList<>();
  private final Map<String, Count> invalidCells = new LinkedHashMap<>();

  /**
   * For a reader that has the dictionary's rule with the run's own options.
   *
   * @param judged whether there will be a verdict, without which no spelling matters
   */
  public Intake(ValueReader reader, RuleState state, Reading own, boolean judged) {
    Rule dictionarys = state.rule();
    this.reader = reader;
    this.exact = own.exact();
    this.readAs = reader.rule().kind() == dictionarys.kind() ? List.of() : List.of(own.kind());
    this.needsSpellings = judged && (!dictionarys.kindGiven() || !readAs.isEmpty());
    this.spells = needsSpellings || (judged && dictionarys.watchesSpellings());
    boolean seeksTwins = judged && dictionarys.watchesSpellings() && reader.holdsAny();
    this.freshTwins = seeksTwins ? new Twins(state.spellings(), reader::find) : null;
  }

  /** Whether the verdict depends on all of the spellings that the dictionary holds. */
  public boolean needsSpellings() {
    return needsSpellings;
  }

  public synchronized Source open(Origin origin) {
    Source source = new Source(origin);
    sources.add(source);
    return source;
  }

  /** Far quicker than a tally of these cells. Call it only on an intake that will give none. */
  public Likeness likenessOf(Strings cells) {
    Source source = new Source(Origin.UNNAMED);
    source.read(cells);
    return new Likeness(source.rows, source.invalid, List.copyOf(source.firsts.keySet()));
  }

  /** Misra and Gries's count: when it is full, every cell gives up a row. */
  private synchronized void countInvalid(Row row) {
    if (invalidCells.size() == COUNTED_CELLS && !invalidCells.containsKey(row.cell)) {
      invalidCells.replaceAll((cell, count) -> new Count(count.example, count.rows - 1));
      invalidCells.values().removeIf(count -> count.rows == 0);
    }
    invalidCells.merge(row.cell, new Count(row, 1), (a, b) -> new Count(a.example, a.rows + 1));
  }

  /** Every stream must have ended. */
  public synchronized RowTally tally() {
    List<RowTally.Sighting> sightings = new ArrayList<>();
    Set<List<Object>> seen = new HashSet<>();
    for (Source source : sources) {
      source.firsts.forEach(
          (spelling, row) -> {
            boolean excused = source.excuses(spelling);
            if (seen.add(List.of(spelling, excused))) {
              sightings.add(new RowTally.Sighting(spelling, excused, row.example()));
            }
          });
    }
    return new RowTally(
        sources.stream().mapToLong(source -> source.rows).sum(),
        sources.stream().mapToLong(Source::invalid).sum(),
        invalidCells.values().stream()
            .map(count -> new RowTally.Invalid(count.example.example(), count.rows))
            .toList(),
        spells,
        sightings,
        readAs);
  }

  /** One stream's rows, for one thread at a time. */
  public final class Source {
    private final Origin origin;
    private final Map<Spelling, Row> firsts = new LinkedHashMap<>();
    private @Nullable SpellingScan spellings = spells ? new SpellingScan() : null;
    private final @Nullable Twins twins = freshTwins == null ? null : new Twins(freshTwins);
    private long rows;
    private long invalid;

    private Source(Origin origin) {
      this.origin = origin;
    }

    /** The next cells' values. They are the same list if none differs. */
    public Strings read(Strings cells) {
      return read(cells, row -> {});
    }

    /** The same, and tells of each invalid row by its index in these cells. */
    public Strings read(Strings cells, IntConsumer onInvalid) {
      Strings values =
          reader.values(
              cells,
              row -> {
                invalid++;
                onInvalid.accept(row);
                countInvalid(rowOf(cells, row));
                origin.invalid(rows + row, Cells.of(cells, row));
              });
      ObjIntConsumer<Spelling> found = (spelling, row) -> firsts.put(spelling, rowOf(cells, row));
      if (spellings != null) {
        spellings.scan(values, found);
      }
      if (twins != null) {
        twins.scan(values, found);
      }
      rows += cells.count();
      return values;
    }

    /** The scan holds the last batch, and a run may have thousands of streams (R12). */
    public void end() {
      spellings = null;
    }

    private Row rowOf(Strings cells, int row) {
      return new Row(this, rows + row, RowTally.startOf(Cells.of(cells, row)));
    }

    private boolean excuses(Spelling spelling) {
      return exact || (spelling.isBlank() && !origin.blankMayBeNull());
    }

    public long invalid() {
      return invalid;
    }
  }
}
