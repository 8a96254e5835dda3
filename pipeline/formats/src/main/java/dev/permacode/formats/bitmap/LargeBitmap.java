package dev.permacode.formats.bitmap;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A set of any size, as bitmaps of about a megabyte, each with higher keys than the one before. */
public final class LargeBitmap {
  public static final LargeBitmap EMPTY = new LargeBitmap(List.of());

  private final List<Bitmap> pieces;

  LargeBitmap(Collection<Bitmap> pieces) {
    this.pieces = new ArrayList<>(pieces);
    this.pieces.removeIf(piece -> piece.containers == 0);
  }

  public static LargeBitmap of(Bitmap whole) {
    if (whole.starts[whole.containers] <= Pieces.USUAL_LENGTH) {
      return new LargeBitmap(List.of(whole));
    }
    return made(
        into -> {
          for (int container = 0; container < whole.containers; container++) {
            into.open().append(whole, container, container + 1);
          }
        });
  }

  private static LargeBitmap made(Consumer<Pieces> maker) {
    List<Bitmap> made = new ArrayList<>();
    Pieces into = new Pieces(Pieces.USUAL_LENGTH, made::add);
    maker.accept(into);
    made.add(into.last());
    return new LargeBitmap(made);
  }

  /** None is empty. */
  public List<Bitmap> pieces() {
    return pieces;
  }

  public Bitmap whole() {
    return Bitmap.union(pieces);
  }

  public long count() {
    return pieces.stream().mapToLong(Bitmap::count).sum();
  }

  /** In rising order. */
  public LongStream members() {
    return pieces.stream().flatMapToLong(Bitmap::members);
  }

  public LargeBitmap or(LargeBitmap other) {
    RunningUnion union = new RunningUnion();
    union.add(Stream.concat(pieces.stream(), other.pieces.stream()).toList());
    return union.members();
  }

  public LargeBitmap and(LargeBitmap other) {
    return made(into -> sieve(new Sieve(other.pieces, true), into));
  }

  public LargeBitmap andNot(LargeBitmap other) {
    return made(into -> sieve(new Sieve(other.pieces, false), into));
  }

  private void sieve(Sieve sieve, Pieces into) {
    for (Bitmap stored : pieces) {
      Bitmap piece = stored.withoutRuns();
      for (int container = 0; container < piece.containers; container++) {
        sieve.pass(piece, container, into.open());
      }
    }
  }
}
