package dev.permacode.pipeline.counts;

import dev.permacode.core.env.Budget;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.Spool;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.strings.Codes;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Numbering;
import dev.permacode.formats.bitmap.Bitmap;
import dev.permacode.formats.bitmap.BitmapFormat;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.columns.Vouching;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a bitmap for each group of rows. Readers deal the codes out to partitions, and then each
 * partition is sorted on its own. Codes and finished bitmaps spill to disk beyond a budget.
 */
public final class Grouping implements AutoCloseable {
  private static final int CORES = Runtime.getRuntime().availableProcessors();

  /** A bitmap as its file is to hold it. */
  public record Built(Supplier<byte[]> bytes, long members) {}

  private record Section(Column codes, @Nullable Column names, int index, boolean assumeSame) {}

  private final Groups groups;
  private final List<Partition> partitions;
  private final Spool spool;
  private final LongAdder rows = new LongAdder();
  private final LongAdder nulls = new LongAdder();

  public Grouping(Synonyms synonyms, long memoryBytes, Path spillFolder) {
    groups = new Groups(synonyms);
    // A batch is copied twice as it is sorted, and a core may have a part in several.
    long batchBytes = Math.min(8 << 20, memoryBytes / CORES / 32);
    partitions = Stream.generate(() -> new Partition(batchBytes)).limit(Dealer.PARTITIONS).toList();
    spool =
        new Spool(new SystemScheduler(), new LocalDisk(spillFolder), new Budget(memoryBytes / 4));
  }

  /** Reads two columns of the same files. Without {@code names}, all rows are one group. */
  public void read(List<Column> codes, @Nullable List<Column> names, boolean assumeSame)
      throws IOException, InterruptedException {
    if (names == null) {
      groups.add(GroupName.ALL);
    }
    Queue<Section> sections = new ConcurrentLinkedQueue<>();
    for (int file = 0; file < codes.size(); file++) {
      for (int index = 0; index < codes.get(file).input().sections(); index++) {
        sections.add(
            new Section(
                codes.get(file), names == null ? null : names.get(file), index, assumeSame));
      }
    }
    Parallel.forEach(
        Collections.nCopies(Math.min(CORES, sections.size()), sections), this::readAll);
    groups.checkSpellings();
  }

  private void readAll(Queue<Section> sections) throws InterruptedException {
    Dealer dealer = new Dealer(partitions, spool);
    for (Section section; (section = sections.poll()) != null; ) {
      read(section, dealer);
    }
    dealer.deal();
  }

  private void read(Section section, Dealer dealer) throws InterruptedException {
    int[] allInOneGroup = new int[Batches.ROWS];
    Column names = section.names();
    Vouching vouching = new Vouching(section.codes(), section.assumeSame());
    try (Batches<Codes> batches = section.codes().input().readCodes(section.index());
        Batches<int[]> numbered =
            names == null
                ? () -> allInOneGroup
                : names
                    .input()
                    .readNumbers(
                        section.index(),
                        new Vouching(names, section.assumeSame()).checking(groups))) {
      for (Codes batch; (batch = batches.next()) != null; ) {
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
        int[] numbers = numbered.next();
        if (numbers == null || (names != null && numbers.length != batch.count())) {
          throw section.codes().source().changed();
        }
        vouching.check(batch);
        numberNulls(numbers, batch.array());
        nulls.add(batch.count() - dealer.add(numbers, batch.array()));
        rows.add(batch.count());
      }
    }
  }

  /** A row with neither a code nor a group is a blank line, and makes no group. */
  private void numberNulls(int[] numbers, long[] codes) {
    for (int row = 0; row < codes.length; row++) {
      if (numbers[row] == Numbering.NULL && codes[row] != Codes.NONE) {
        numbers[row] = groups.numberOfNull();
      }
    }
  }

  public long rows() {
    return rows.sum();
  }

  public long nulls() {
    return nulls.sum();
  }

  public List<String> fileNames(BitmapFormat format) {
    String ending = format.ending();
    return groups.stems().stream().map(stem -> stem + ending).toList();
  }

  /** The files' contents, in the order of their names. A group without codes has one too. */
  public List<Built> build(BitmapFormat format) throws IOException, InterruptedException {
    byte[] empty = format.write(Bitmap.of());
    List<Built> files =
        new ArrayList<>(Collections.nCopies(groups.stems().size(), new Built(() -> empty, 0)));
    long batches = partitions.stream().mapToLong(Partition::batches).sum();
    Parallel.forEach(
        partitions.stream()
            .filter(partition -> partition.batches() > 0)
            .sorted(Comparator.comparingInt(Partition::batches).reversed())
            .toList(),
        partition -> {
          // Twice its share, so that the largest group is not left to finish alone.
          int cores = (int) Math.ceilDiv(2L * CORES * partition.batches(), batches);
          partition
              .build(cores)
              .forEach(
                  (group, bitmap) ->
                      files.set(
                          group, new Built(spool.keep(format.write(bitmap)), bitmap.count())));
        });
    return files;
  }

  @Override
  public void close() {
    spool.close();
  }
}
