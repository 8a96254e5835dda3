package dev.permacode.storage.index;

import dev.permacode.records.StoredRun.Target;
import dev.permacode.storage.index.Outline.Boundary;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;

/** Merges a shard's neighbouring runs into one, and reads no string for that. */
public final class RunMerge {

  private static final int ENTRIES_PER_STEP = 1 << 12;

  private record Input(IndexRun run, RunScan scan, int firstPlace, int[] stretches) {}

  private final Outline.Builder outline = new Outline.Builder();
  private final Pairs step = new Pairs();
  private final boolean exact;
  private int count;
  private long sum;

  private RunMerge(boolean exact) {
    this.exact = exact;
  }

  /**
   * Returns the run, which the output has yet to finish.
   *
   * @param compact whether entries are to name stretches, which takes a third less room than ranks
   *     and more time for each hit
   * @param pace hears how many bytes it is about to go through, and may hold it back
   */
  public static IndexRun merge(
      List<IndexRun> runs, boolean compact, RunOutput output, LongConsumer pace) {
    return runs.size() == 1
        ? RunScan.copy(runs.getFirst(), output, pace)
        : new RunMerge(!compact && runs.stream().allMatch(IndexRun::isExact))
            .write(runs, output, pace);
  }

  private IndexRun write(List<IndexRun> runs, RunOutput output, LongConsumer pace) {
    List<Input> inputs = runs.stream().map(this::open).toList();
    int stretches = Arrays.stream(inputs.getLast().stretches).max().orElseThrow() + 1;
    RunWriter writer =
        exact
            ? new RunWriter(output, Target.RANK, count, count)
            : new RunWriter(output, Target.STRETCH, count, stretches);
    // Fingerprints are evenly spread, so equal steps through their range are small enough to sort.
    int steps = count / ENTRIES_PER_STEP + 1;
    long stepBytes = runs.stream().mapToLong(IndexRun::bytes).sum() / steps;
    for (int done = 1; done <= steps; done++) {
      pace.accept(stepBytes);
      long limit = RunScan.endOfStep(done, steps);
      inputs.forEach(input -> takeBelow(limit, input));
      writer.drain(step);
    }
    inputs.forEach(input -> input.scan.requireSound());
    IndexRun first = runs.getFirst();
    Boundary start = new Boundary(first.firstRank(), first.parentDigest());
    return writer.finish(first.shard(), start, outline, sum);
  }

  private Input open(IndexRun run) {
    RunScan scan = new RunScan(run);
    Outline own = scan.outline();
    int[] stretches = new int[own.ends.length];
    for (int i = 0; i < stretches.length; i++) {
      stretches[i] = outline.add(own.ends[i] - own.startOf(i), own.digests[i]);
    }
    Arrays.stream(own.fences).forEach(outline::addFence);
    Input input = new Input(run, scan, count, stretches);
    count += run.count();
    return input;
  }

  /** An entry that has changed since its input summed it leaves a sum that no run has. */
  private void takeBelow(long limit, Input input) {
    int from = step.count();
    long change = input.scan.takeBelow(limit, step);
    long[] entries = step.extend(0);
    for (int i = from, to = step.count(); i < to; i++) {
      long taken = entries[i];
      long entry = exact ? taken + input.firstPlace : inStretch(taken, input);
      change += Pairs.term(entry) - Pairs.term(taken);
      entries[i] = entry;
    }
    sum += change;
  }

  private static long inStretch(long entry, Input input) {
    int value = Pairs.second(entry);
    int stretch = input.run.isExact() ? input.scan.outline().stretchOf(value) : value;
    if (stretch >= input.stretches.length) {
      throw input.run.damaged("does not match its strings");
    }
    return Pairs.of(Pairs.first(entry), input.stretches[stretch]);
  }
}
