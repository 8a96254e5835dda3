package dev.permacode.storage.index;

import dev.permacode.records.StoredRun;
import dev.permacode.storage.cache.Ranges;
import dev.permacode.storage.index.Outline.Boundary;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The index of a large shard's first ranks. It is cut by hash into <em>slices</em>, so a key asks
 * one run however many strings there are. A slice's entries name the stretches of the {@link
 * LevelOutline}. A level that has lost a slice proves no miss until that is built again. The
 * outline is small, and only all of the strings could bring it back, so it is kept twice.
 * Immutable.
 */
public final class OldLevel {

  /** Copies of one outline. Searches use the first. */
  private final List<LevelOutline> outlines;

  private final LevelOutline outline;
  private final @Nullable IndexRun[] slices;

  /** With none of its slices yet. */
  public OldLevel(LevelOutline outline) {
    this(List.of(outline), new IndexRun[outline.header.sliceSums().length]);
  }

  private OldLevel(List<LevelOutline> outlines, @Nullable IndexRun[] slices) {
    this.outlines = outlines;
    this.outline = outlines.getFirst();
    this.slices = slices;
  }

  public LevelOutline outline() {
    return outline;
  }

  public List<LevelOutline> outlines() {
    return outlines;
  }

  public boolean lacksASpareOutline() {
    return outlines.size() == 1;
  }

  public Boundary end() {
    return outline.end();
  }

  public Slicing slicing(int shards) {
    return new Slicing(shards, bits());
  }

  private int bits() {
    return Integer.numberOfTrailingZeros(slices.length);
  }

  /** Those that it has. */
  public List<IndexRun> slices() {
    return Arrays.stream(slices).filter(Objects::nonNull).map(Objects::requireNonNull).toList();
  }

  /** Adds its outline and its slices' guides, which searches read through the cache. */
  public void wantOutlines(Ranges ranges) {
    outline.tables().forEach(table -> table.wantAll(ranges));
    slices().forEach(slice -> slice.wantOutline(ranges));
  }

  public boolean isWhole() {
    return firstLostSlice() < 0;
  }

  /** Or -1. */
  public int firstLostSlice() {
    return Arrays.asList(slices).indexOf(null);
  }

  /** Throws unless it has the slice, and that says so too. */
  public IndexRun slice(int number) {
    IndexRun slice = slices[number];
    if (slice == null || !isPlaceOf(slice, number)) {
      throw outline.file().damaged("has changed in memory");
    }
    return slice;
  }

  private boolean isPlaceOf(IndexRun run, int number) {
    return run.header
        .slice()
        .filter(new StoredRun.Slice(number, bits(), end().rank())::equals)
        .isPresent();
  }

  /** Whether the run has just the entries that one of its slices was built with. */
  public boolean matches(IndexRun run) {
    int number = run.sliceNumber();
    return number < slices.length
        && isPlaceOf(run, number)
        && run.digest() == end().digest()
        && run.header.sum() == outline.header.sliceSums()[number];
  }

  /** With those of the runs too that are slices which it lacks. */
  public OldLevel with(List<IndexRun> runs) {
    @Nullable IndexRun[] more = slices.clone();
    for (IndexRun run : runs) {
      if (matches(run) && more[run.sliceNumber()] == null) {
        more[run.sliceNumber()] = run;
      }
    }
    return new OldLevel(outlines, more);
  }

  /** With this outline too, if it is the spare that it lacks. */
  public OldLevel withSpare(LevelOutline other) {
    return lacksASpareOutline() && other.isCopyOf(outline)
        ? new OldLevel(List.of(outline, other), slices)
        : this;
  }

  /** Nothing, if that was its only outline. */
  public Optional<OldLevel> withoutOutline(Predicate<LevelOutline> lost) {
    List<LevelOutline> left = outlines.stream().filter(lost.negate()).toList();
    return left.isEmpty() ? Optional.empty() : Optional.of(new OldLevel(left, slices));
  }

  public OldLevel without(Predicate<IndexRun> lost) {
    @Nullable IndexRun[] fewer = slices.clone();
    slices().stream().filter(lost).forEach(slice -> fewer[slice.sliceNumber()] = null);
    return new OldLevel(outlines, fewer);
  }

  /** Throws unless every part is there, and is as it was built from the strings (R4). */
  public void requireChecked() {
    outline.requireChecked();
    for (int number = 0; number < slices.length; number++) {
      IndexRun slice = slice(number);
      slice.requireIntact();
      slice.requireChecked();
    }
  }
}
