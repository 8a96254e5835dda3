package dev.permacode.storage;

import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.IndexPairs;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.OpenBlock;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.cache.Ranges;
import dev.permacode.storage.index.Outline;
import dev.permacode.storage.index.Outline.Cell;
import dev.permacode.storage.index.Pairs;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Looks for a string among the stored strings themselves, where an index has led, or where there is
 * none yet. A segment is in hash order, so a few guesses find the place. An imported string's code
 * is that of its label, which is in the same version as its position. Not thread-safe.
 */
final class StringSearch {

  static final int ABSENT = -1;

  /** Hashes that take more guesses are not evenly spread, and are bisected. */
  private static final int MOST_GUESSES = 8;

  /** The first guess between two fences is off by more than this once in 10,000 times. */
  private static final int GUESS_ERROR = 32;

  private final int shards;
  private final KeyedHash hash;
  private final Function<Slab, Slab.Opened> opener;
  private final boolean fromDisk;
  private final Strings one = new Strings(1, 128);
  private @Nullable SlabReader reader;

  /** The stretch of ranks that was last looked at. */
  private Ranks.@Nullable Place place;

  /** {@code fromDisk} says whether a read saved is worth more than the processor's time. */
  StringSearch(
      DictionarySpec spec, KeyedHash hash, Function<Slab, Slab.Opened> opener, boolean fromDisk) {
    this.shards = spec.shards();
    this.hash = hash;
    this.opener = opener;
    this.fromDisk = fromDisk;
  }

  /** Adds the bytes of the strings of the ranks {@code from} to {@code to}. */
  void want(Ranks ranks, long from, long to, Ranges ranges) {
    for (long rank = from, end; rank < to; rank = end) {
      Ranks.Place at = enter(ranks, rank);
      end = Math.min(to, at.end());
      try {
        readerOf(at.slab()).want(at.ordinalOf(rank), at.ordinalOf(end - 1) + 1, ranges);
      } catch (IndexOutOfBoundsException e) {
        throw at.slab().markChanged();
      }
    }
  }

  /** Adds those strings to a list. */
  void read(Ranks ranks, long from, long to, Strings into) {
    for (long rank = from, end; rank < to; rank = end) {
      Ranks.Place at = enter(ranks, rank);
      end = at.hasDrops() ? rank + 1 : Math.min(to, at.end());
      try {
        readerOf(at.slab()).read(at.ordinalOf(rank), at.ordinalOf(end - 1) + 1, into);
      } catch (IndexOutOfBoundsException e) {
        throw at.slab().markChanged();
      }
    }
  }

  /** Adds the bytes that {@link #codeIn} is all but sure to keep to, in a cell from an index. */
  void want(Ranks ranks, Cell cell, long stringHash, Ranges ranges) {
    long from = cell.from();
    long to = cell.to();
    if (!cell.equals(Cell.anywhereIn(from, to)) && to - from <= Outline.FENCE_GAP) {
      long guess = from + guess((int) (to - from), cell.lowest(), cell.highest(), stringHash);
      from = Math.max(from, guess - GUESS_ERROR);
      to = Math.min(to, guess + GUESS_ERROR);
    }
    want(ranks, from, Math.min(to, ranks.count()), ranges);
  }

  /**
   * Compares keys with the strings of the ranks that they have matched, as far as those are in one
   * segment. Returns the first match that it has left.
   *
   * @param matches sorted pairs of a rank less {@code firstRank}, and a key
   */
  int compare(
      Ranks ranks,
      long firstRank,
      long[] matches,
      int from,
      int to,
      OpenBlock strings,
      Lookup.Outcome outcome) {
    long first = Pairs.first(matches[from]);
    Ranks.Place at = enter(ranks, firstRank + first);
    int ordinal = at.ordinalOf(firstRank + first);
    long code = at.link().codeOf(ordinal);
    int end =
        to - from == 1 || at.hasDrops()
            ? from + 1
            : endBelow(at.endOfSegment(firstRank + first) - firstRank, matches, from + 1, to);
    int span = (int) (Pairs.first(matches[end - 1]) - first);
    // A link skips either ordinals or codes, never both, so if the ends agree all between do.
    if (span != 0 && at.link().codeOf(ordinal + span) != code + span) {
      throw at.slab().markChanged();
    }
    try {
      SlabReader stored = readerOf(at.slab());
      for (int next = from, stop; next < end; next = stop) {
        long shift = ordinal - first;
        long limit = stored.endOfBlock((int) (Pairs.first(matches[next]) + shift)) - shift;
        stop = endBelow(limit, matches, next + 1, Math.min(end, next + IndexPairs.MOST));
        long equal = stored.holdsMany(matches, next, stop, shift, strings);
        for (int i = next; i < stop; i++, equal >>>= 1) {
          long match = matches[i];
          int step = Objects.checkIndex((int) (Pairs.first(match) - first), span + 1);
          int key = Pairs.second(match);
          outcome.accept(
              key,
              ((equal & 1) != 0 && stored.compared(i - next, ordinal + step, key))
                      || stored.holdsPacked(ordinal + step, strings, key)
                  ? code + step
                  : codeIfSame(stored, ordinal + step, code + step, strings.alone(key, one)));
        }
      }
    } catch (IndexOutOfBoundsException e) {
      throw at.slab().markChanged();
    }
    return end;
  }

  private static int endBelow(long limit, long[] matches, int from, int to) {
    if (Pairs.first(matches[to - 1]) < limit) {
      return to;
    }
    int found = Arrays.binarySearch(matches, from, to, Pairs.of(limit, 0) - 1);
    return Math.abs(found + 1);
  }

  private long codeIfSame(SlabReader stored, int ordinal, long position, Strings string) {
    return stored.holds(ordinal, string, 0, hash)
        ? stored.lastLabel().codeAt(position)
        : Codes.NONE;
  }

  /** {@link #codeIn}, for a string that may be packed. */
  long codeOfKeyIn(Ranks ranks, Cell cell, OpenBlock strings, int key, long stringHash) {
    return codeIn(ranks, cell, strings.alone(key, one), 0, stringHash);
  }

  /** The string's code, if it is in the part of the cell that the chain has. */
  long codeIn(Ranks ranks, Cell cell, Strings strings, int index, long stringHash) {
    long to = Math.min(cell.to(), ranks.count());
    for (long rank = cell.from(), end; rank < to; rank = end) {
      Ranks.Place at = enter(ranks, rank);
      end = Math.min(to, at.endOfSegment(rank));
      Cell ordinals =
          new Cell(at.ordinalOf(rank), at.ordinalOf(end - 1) + 1, cell.lowest(), cell.highest());
      int ordinal = ordinalIn(at.slab(), ordinals, strings, index, stringHash);
      long code = ordinal == ABSENT ? Codes.NONE : at.link().codeOf(ordinal);
      if (code != Codes.NONE) {
        return readerOf(at.slab()).lastLabel().codeAt(code);
      }
    }
    return Codes.NONE;
  }

  /** The string's ordinal among some of one segment, or {@link #ABSENT}. */
  int ordinalIn(Slab slab, Cell ordinals, Strings strings, int index, long stringHash) {
    SlabReader stored = readerOf(slab);
    int from = (int) ordinals.from();
    int to = (int) ordinals.to();
    long lowest = ordinals.lowest();
    long highest = ordinals.highest();
    try {
      for (int guesses = 0; from < to; guesses++) {
        int count = to - from;
        int at =
            from + (guesses < MOST_GUESSES ? guess(count, lowest, highest, stringHash) : count / 2);
        long found = stored.hashAt(at, hash);
        if (found == stringHash) {
          return amongEqualHashes(stored, at, from, to, strings, index);
        } else if (Long.compareUnsigned(found, stringHash) < 0) {
          from = at + 1;
          lowest = KeyedHash.placeInRange(found, shards);
        } else {
          to = at;
          highest = KeyedHash.placeInRange(found, shards);
        }
      }
    } catch (IndexOutOfBoundsException e) {
      throw slab.markChanged();
    }
    return ABSENT;
  }

  private int guess(int count, long lowest, long highest, long stringHash) {
    double share = (KeyedHash.placeInRange(stringHash, shards) - lowest) / (highest - lowest + 1.0);
    return Math.clamp((long) (share * count), 0, Math.max(0, count - 1));
  }

  private int amongEqualHashes(
      SlabReader stored, int known, int from, int to, Strings strings, int index) {
    if (stored.holds(known, strings, index, hash)) {
      return known;
    }
    long shared = stored.hashAt(known, hash);
    for (int step = -1; step <= 1; step += 2) {
      for (int at = known + step;
          at >= from && at < to && stored.hashAt(at, hash) == shared;
          at += step) {
        if (stored.holds(at, strings, index, hash)) {
          return at;
        }
      }
    }
    return ABSENT;
  }

  private Ranks.Place enter(Ranks ranks, long rank) {
    if (place == null || !place.has(ranks, rank)) {
      place = ranks.placeOf(rank);
    }
    return place;
  }

  private SlabReader readerOf(Slab slab) {
    if (reader == null) {
      reader = new SlabReader(slab, opener, fromDisk);
    }
    return reader.moveTo(slab);
  }
}
