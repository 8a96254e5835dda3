package dev.permacode.storage.index;

import dev.permacode.storage.index.Outline.Boundary;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Makes a level that has billions of ranks with no entries, and then one real segment. */
public final class LongLevel {
  private static final int FILLER_SEGMENT = 100_000_000;
  private static final int FILLER_SEGMENTS = 43;

  /** It is over 2^32. */
  public static final long FILLER = (long) FILLER_SEGMENTS * FILLER_SEGMENT;

  private static final Slicing SLICING = new Slicing(1, 7);

  private LongLevel() {}

  /** The hashes are the real segment's, in its order. */
  public static OldLevel endingWith(long[] hashes, Supplier<IndexFileWriter> files) {
    try (IndexFileWriter scratch = files.get();
        IndexFileWriter file = files.get()) {
      LevelOutlineBuilder builder = new LevelOutlineBuilder(scratch, Optional.empty());
      addFiller(builder);
      builder.beginSegment(hashes.length);
      builder.add(hashes, 0, hashes.length, 1);
      builder.endSegment(1);
      Boundary end = builder.reached();
      SliceSorter sorter = new SliceSorter(scratch, 0, SLICING, end, hashes.length);
      sorter.add(hashes, 0, hashes.length, builder.stretch());
      int stretches = builder.endStretches();
      sorter.endInput();
      List<IndexRun> slices = new ArrayList<>();
      while (slices.size() < SLICING.slices()) {
        try (IndexFileWriter own = files.get()) {
          slices.add(sorter.merge(slices.size(), List.of(), stretches, own, _ -> {}));
          own.finish(List.of(slices.getLast()));
        }
      }
      long[] sums = slices.stream().mapToLong(slice -> slice.header.sum()).toArray();
      LevelOutline outline = builder.write(0, sums, file);
      file.finishOutline(outline, () -> {});
      return new OldLevel(outline).with(slices);
    }
  }

  private static void addFiller(LevelOutlineBuilder builder) {
    long[] zeros = new long[4000];
    for (int segment = 0; segment < FILLER_SEGMENTS; segment++) {
      builder.beginSegment(FILLER_SEGMENT);
      for (int added = 0; added < FILLER_SEGMENT; added += zeros.length) {
        builder.add(zeros, 0, zeros.length, 1);
      }
      builder.endSegment(0);
    }
  }
}
