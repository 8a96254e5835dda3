package dev.permacode.pipeline.counts;

import dev.permacode.core.env.Spool;
import dev.permacode.core.strings.Codes;
import dev.permacode.formats.Batches;
import dev.permacode.formats.bitmap.LargeBitmap;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.columns.SoleDictionary;
import dev.permacode.pipeline.columns.Vouching;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Makes a bitmap for each group of rows. Readers deal the codes out to partitions, and then each
 * partition is sorted on its own. Codes and finished bitmaps spill to disk beyond a budget.
 */
public final class Grouping extends GroupedSets {
  private static final int CORES = Runtime.getRuntime().availableProcessors();

  private record Section(Column codes, int index) {}

  private final GroupKeys keys;
  private final List<GroupPartition> partitions;
  private final Spool spool;

  private Grouping(GroupKeys keys, Spool spool, long memoryBytes) {
    super(new SoleDictionary());
    this.keys = keys;
    this.spool = spool;
    // A batch is copied twice as it is sorted, and a core may have a part in several.
    long batchBytes = Math.min(8 << 20, memoryBytes / CORES / 32);
    partitions =
        Stream.generate(() -> new GroupPartition(batchBytes)).limit(Dealer.PARTITIONS).toList();
  }

  public static Grouping read(List<Column> codes, GroupKeys keys, Spool spool, long memoryBytes)
      throws IOException, InterruptedException {
    Grouping grouping = new Grouping(keys, spool, memoryBytes);
    Queue<Section> sections = new ConcurrentLinkedQueue<>();
    for (Column file : codes) {
      for (int index = 0; index < file.input().sections(); index++) {
        sections.add(new Section(file, index));
      }
    }
    Parallel.forEach(
        Collections.nCopies(Math.min(CORES, sections.size()), sections), grouping::readAll);
    keys.checkSpellings();
    return grouping;
  }

  private void readAll(Queue<Section> sections) throws InterruptedException {
    Dealer dealer = new Dealer(partitions, spool);
    for (Section section; (section = sections.poll()) != null; ) {
      read(section, dealer);
    }
    dealer.deal();
  }

  private void read(Section section, Dealer dealer) throws InterruptedException {
    int[] numbers = new int[Batches.ROWS];
    Vouching vouching = keys.vouching(section.codes());
    try (Batches<Codes> batches = section.codes().input().readCodes(section.index());
        GroupKeys.Reader groups = keys.new Reader(section.codes().file(), section.index())) {
      for (Codes batch; (batch = batches.next()) != null; ) {
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
        groups.advance(batch.count());
        vouching.check(batch);
        numberGroups(groups, batch.array(), numbers);
        nulls.add(batch.count() - dealer.add(numbers, batch.array()));
        rows.add(batch.count());
      }
    }
  }

  /** A row with neither a code nor a group is a blank line, and makes no group. */
  private static void numberGroups(GroupKeys.Reader groups, long[] codes, int[] numbers) {
    for (int row = 0; row < codes.length; row++) {
      if (codes[row] != Codes.NONE || !groups.isNameless(row)) {
        numbers[row] = groups.groupOf(row);
      }
    }
  }

  /** A group without codes has a set too. */
  @Override
  public <R> Map<Integer, R> build(Function<LargeBitmap, R> use)
      throws IOException, InterruptedException {
    Map<Integer, R> built = new ConcurrentHashMap<>(keys.count());
    long batches = partitions.stream().mapToLong(GroupPartition::batches).sum();
    Parallel.forEach(
        partitions.stream()
            .filter(partition -> partition.batches() > 0)
            .sorted(Comparator.comparingInt(GroupPartition::batches).reversed())
            .toList(),
        partition -> {
          // Twice its share, so that the largest group is not left to finish alone.
          int cores = (int) Math.ceilDiv(2L * CORES * partition.batches(), batches);
          partition
              .build(cores)
              .forEach((group, bitmap) -> built.put(group, use.apply(LargeBitmap.of(bitmap))));
        });
    for (int group = keys.count() - 1; group >= 0 && built.size() < keys.count(); group--) {
      built.computeIfAbsent(group, _ -> use.apply(LargeBitmap.EMPTY));
    }
    return built;
  }
}
