package dev.permacode.formats.bitmap;

import dev.permacode.formats.bitmap.Combination.Operator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A set of any size. Unions and intersections are worked out only when asked for, since counting
 * one takes far less than listing it. It is for one thread.
 */
public final class LargeBitmap {
  public static final LargeBitmap EMPTY = new LargeBitmap(List.of());

  private interface Formula {
    BlockSource between(long firstKey, long endKey);
  }

  /** All that the formula reads. */
  private final List<Bitmap> parts;

  private final Formula formula;
  private @Nullable List<Bitmap> pieces;

  private LargeBitmap(List<Bitmap> parts, Formula formula) {
    this.parts = parts;
    this.formula = formula;
  }

  LargeBitmap(List<Bitmap> pieces) {
    this(pieces, unionOf(pieces));
    this.pieces = pieces;
  }

  public static LargeBitmap of(Bitmap whole) {
    return union(List.of(whole));
  }

  /** It keeps the list. */
  public static LargeBitmap union(List<Bitmap> parts) {
    return parts.size() == 1 && isPiece(parts.getFirst())
        ? new LargeBitmap(parts)
        : new LargeBitmap(parts, unionOf(parts));
  }

  private static boolean isPiece(Bitmap part) {
    return !part.isEmpty() && !part.hasRuns && part.starts[part.containers] <= Pieces.USUAL_LENGTH;
  }

  private static Formula unionOf(List<Bitmap> parts) {
    return (first, end) -> new Union(parts.toArray(Bitmap[]::new), first, end);
  }

  /** Each has about a megabyte, and higher keys than the one before. None is empty. */
  public List<Bitmap> pieces() {
    if (pieces == null) {
      pieces = inRanges(Pieces::of).stream().flatMap(List::stream).toList();
    }
    return pieces;
  }

  /** A large set's ranges of keys go to many cores. */
  private <R> List<R> inRanges(Function<BlockSource, R> work) {
    long[] starts = Union.rangeStarts(parts.toArray(Bitmap[]::new));
    return starts.length == 2
        ? List.of(work.apply(formula.between(0, BlockSource.END)))
        : IntStream.range(1, starts.length)
            .parallel()
            .mapToObj(range -> work.apply(formula.between(starts[range - 1], starts[range])))
            .toList();
  }

  /** The same members, worked out once. Any number of threads may use the result. */
  public LargeBitmap listed() {
    return new LargeBitmap(pieces());
  }

  /**
   * Like {@link #and}, but it looks each of the other's members up. That is quicker if those are
   * far fewer. This one must be {@link #listed}.
   */
  public LargeBitmap among(LargeBitmap few) {
    List<Bitmap> own = pieces();
    long[] firstKeys = own.stream().mapToLong(piece -> piece.keys[0]).toArray();
    LongPredicate isOwn =
        member -> {
          int found = Arrays.binarySearch(firstKeys, member >>> Bitmap.LOW_BITS);
          return found != -1 && own.get(found < 0 ? ~found - 1 : found).contains(member);
        };
    return union(few.pieces().stream().map(piece -> piece.keeping(isOwn)).toList());
  }

  public Bitmap whole() {
    return Bitmap.union(pieces());
  }

  public long count() {
    if (pieces == null) {
      return inRanges(BlockSource::count).stream().mapToLong(Long::longValue).sum();
    }
    long count = 0;
    for (Bitmap piece : pieces) {
      count += piece.count();
    }
    return count;
  }

  /**
   * The count of {@link #and}, for two that are {@link #listed}. It looks only into the containers
   * that both have, which among codes that are far apart are few.
   */
  public long countShared(LargeBitmap other) {
    List<Bitmap> own = pieces();
    List<Bitmap> theirs = other.pieces();
    long count = 0;
    for (int i = 0, j = 0; i < own.size() && j < theirs.size(); ) {
      count += own.get(i).countShared(theirs.get(j));
      if (Long.compareUnsigned(own.get(i).last(), theirs.get(j).last()) < 0) {
        i++;
      } else {
        j++;
      }
    }
    return count;
  }

  /** In rising order. */
  public LongStream members() {
    return pieces().stream().flatMapToLong(Bitmap::members);
  }

  public LargeBitmap or(LargeBitmap other) {
    return with(Operator.OR, other);
  }

  public LargeBitmap and(LargeBitmap other) {
    return with(Operator.AND, other);
  }

  public LargeBitmap andNot(LargeBitmap other) {
    return with(Operator.AND_NOT, other);
  }

  private LargeBitmap with(Operator operator, LargeBitmap other) {
    List<Bitmap> both = new ArrayList<>(parts);
    both.addAll(other.parts);
    Formula left = formula;
    Formula right = other.formula;
    return new LargeBitmap(
        both,
        (first, end) ->
            new Combination(left.between(first, end), operator, right.between(first, end)));
  }
}
