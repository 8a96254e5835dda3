package dev.permacode.storage.index;

import dev.permacode.records.StoredRun;
import dev.permacode.records.StoredRun.Target;
import dev.permacode.storage.index.Outline.Boundary;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * Makes slices of any size from strings in any order, in bounded memory (R12). It sorts a batch of
 * entries at a time into small runs in a scratch file, and then merges each slice's. An entry is
 * summed as it is made, and that sum is the one that the slice is read back against (R4).
 */
public final class SliceSorter {

  /** A merge sorts at least so many entries at once, and so many for each of its inputs. */
  private static final int LEAST_STEP = 1 << 12;

  private static final int STEP_PER_INPUT = 64;

  /** What the inputs of a merge read ahead together. */
  private static final int PAGES_AHEAD = 1 << 15;

  private static final class Pile {
    final List<IndexRun> sorted = new ArrayList<>();
    Pairs entries = new Pairs();
    long sum;
  }

  private final IndexFileWriter scratch;
  private final int shard;
  private final Slicing slicing;
  private final Boundary end;
  private final int batch;
  private final Pile[] piles;
  private int waiting;
  private int stretches;
  private long tally;

  /** For the slices of a level that has this end. It holds {@code batch} entries at a time. */
  public SliceSorter(IndexFileWriter scratch, int shard, Slicing slicing, Boundary end, int batch) {
    this.scratch = scratch;
    this.shard = shard;
    this.slicing = slicing;
    this.end = end;
    this.batch = batch;
    this.piles = Stream.generate(Pile::new).limit(slicing.slices()).toArray(Pile[]::new);
  }

  /** Adds strings of one stretch, by their hashes. */
  public void add(long[] hashes, int from, int to, int stretch) {
    for (int next = from, stop; next < to; next = stop) {
      int slice = slicing.sliceOf(hashes[next]);
      for (stop = next + 1; stop < to && slicing.sliceOf(hashes[stop]) == slice; ) {
        stop++;
      }
      addTo(piles[slice], hashes, next, stop, stretch);
    }
    stretches = Math.max(stretches, stretch + 1);
    waiting += to - from;
    if (waiting >= batch) {
      spill();
    }
  }

  private void addTo(Pile pile, long[] hashes, int from, int to, int stretch) {
    int shift = pile.entries.count() - from;
    long[] into = pile.entries.extend(to - from);
    long added = 0;
    for (int i = from; i < to; i++) {
      long entry = Pairs.of(slicing.fingerprintOf(hashes[i]), stretch);
      into[shift + i] = entry;
      added += Pairs.term(entry);
    }
    pile.sum += added;
  }

  private void spill() {
    for (int slice = 0; slice < piles.length; slice++) {
      Pile pile = piles[slice];
      int count = pile.entries.count();
      if (count > 0) {
        RunWriter writer = new RunWriter(scratch, Target.STRETCH, count, stretches);
        writer.drain(pile.entries);
        pile.sorted.add(writer.finishSlice(shard, placeOf(slice), end.digest(), pile.sum));
        // A large segment gives whole batches to one pile after another, so none keeps its arrays.
        pile.entries = new Pairs();
        pile.sum = 0;
      }
    }
    waiting = 0;
  }

  private StoredRun.Slice placeOf(int slice) {
    return new StoredRun.Slice(slice, slicing.bits(), end.rank());
  }

  /** Makes the scratch file readable. */
  public void endInput() {
    spill();
    scratch.endScratch();
  }

  /** What it has of a slice, for another sorter to {@link #merge}. */
  public List<IndexRun> runsOf(int slice) {
    return piles[slice].sorted;
  }

  /**
   * Writes a slice, which the output has yet to finish. If an input is damaged, it can be asked
   * again.
   *
   * @param earlier slices of the same hashes, whose entries it takes too
   * @param stretchCount the level's
   * @param pace hears how many bytes it is about to go through, and may hold it back
   */
  public IndexRun merge(
      int slice, List<IndexRun> earlier, int stretchCount, RunOutput output, LongConsumer pace) {
    List<IndexRun> inputs = Stream.concat(earlier.stream(), piles[slice].sorted.stream()).toList();
    List<RunScan> scans =
        inputs.stream().map(run -> new RunScan(run, PAGES_AHEAD / inputs.size())).toList();
    int count = Math.toIntExact(inputs.stream().mapToLong(IndexRun::count).sum());
    RunWriter writer = RunWriter.forSlice(output, Math.max(1, count), stretchCount);
    int steps = count / Math.max(LEAST_STEP, STEP_PER_INPUT * inputs.size()) + 1;
    long stepBytes = inputs.stream().mapToLong(IndexRun::bytes).sum() / steps;
    Pairs entries = new Pairs();
    long sum = 0;
    long tallied = 0;
    for (int step = 1; step <= steps; step++) {
      pace.accept(stepBytes);
      for (RunScan scan : scans) {
        sum += scan.takeBelow(RunScan.endOfStep(step, steps), entries);
      }
      tallied += tallyOf(slice, entries);
      writer.drain(entries);
    }
    scans.forEach(RunScan::requireSound);
    piles[slice] = new Pile();
    tally += tallied;
    return writer.finishSlice(shard, placeOf(slice), end.digest(), sum);
  }

  private long tallyOf(int slice, Pairs entries) {
    long added = slicing.startOf(slice) * entries.count();
    long[] array = entries.array();
    for (int i = 0, count = entries.count(), bits = slicing.bits(); i < count; i++) {
      added += (Pairs.first(array[i]) >>> bits) + Pairs.second(array[i]);
    }
    return added;
  }

  /**
   * The sum of the merged entries' values, and of the fingerprints in the shard that they imply.
   */
  long tally() {
    return tally;
  }
}
