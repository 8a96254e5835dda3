package dev.permacode.storage;

import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Label;
import dev.permacode.storage.cache.Priority;
import dev.permacode.storage.cache.Ranges;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the lists of codes in imported strings' {@link Label}s. Apart from searches, the rest of
 * storage knows a string only by its position, and calls that its code. Reusable; not thread-safe.
 */
final class Labels {
  private static final int BATCH = 1024;

  private final Lineage lineage;
  private @Nullable SlabReader reader;

  /** The lineage must reach as far as the chains. */
  Labels(Lineage lineage) {
    this.lineage = lineage;
  }

  /** The code that is listed at each position. */
  long[] listedAt(Chain[] chains, long[] positions) {
    long[] codes = new long[positions.length];
    forEach(chains, positions, (label, i) -> codes[i] = positions[i] + label.skipped());
    return codes;
  }

  /**
   * The position of each code's string, or none for a gap. Each chain must be the one to list it.
   */
  long[] positionsOf(Chain[] chains, long[] codes) {
    long[] guesses = codes.clone();
    @Nullable Bracket[] brackets = new Bracket[codes.length];
    Bracket whole = null;
    for (int i = 0; i < codes.length; i++) {
      Lineage.Import version = lineage.importOf(codes[i]);
      if (version != null && version.retired() > 0) {
        if (whole == null || !whole.chain.equals(chains[i]) || !whole.version.equals(version)) {
          whole = segmentOf(chains[i], version);
        }
        brackets[i] = whole;
        guesses[i] = whole.guess(codes[i], false);
      }
    }
    long[] positions = new long[codes.length];
    for (int round = 0; Arrays.stream(guesses).anyMatch(it -> it != Codes.NONE); round++) {
      // Guessing by proportion is quick where gaps are even, and halving bounds it where not.
      boolean halves = round >= 4 && round % 2 == 0;
      forEach(
          chains,
          guesses,
          (label, i) -> {
            Bracket bracket = brackets[i];
            long listed = guesses[i] + label.skipped();
            if (listed == codes[i] || bracket == null) {
              positions[i] = label.target();
              guesses[i] = Codes.NONE;
            } else {
              Bracket narrower = bracket.narrowed(codes[i], guesses[i], listed);
              brackets[i] = narrower;
              guesses[i] = narrower.guess(codes[i], halves);
            }
          });
    }
    return positions;
  }

  /** Positions, with the codes listed there, strictly between which some code would be listed. */
  private record Bracket(
      Chain chain, Lineage.Import version, long low, long lowCode, long high, long highCode) {
    long guess(long code, boolean halves) {
      if (high - low < 2 || code <= lowCode || code >= highCode) {
        return Codes.NONE;
      }
      double share = halves ? 0.5 : (double) (code - lowCode) / (highCode - lowCode);
      return Math.clamp(low + Math.round(share * (high - low)), low + 1, high - 1);
    }

    Bracket narrowed(long code, long position, long listed) {
      return listed < code
          ? new Bracket(chain, version, position, listed, high, highCode)
          : new Bracket(chain, version, low, lowCode, position, listed);
    }
  }

  private Bracket segmentOf(Chain chain, Lineage.Import version) {
    Link link = linkOf(chain, version.size());
    int start = link.countThrough(version.sizeBefore());
    int end = link.countThrough(version.size());
    if (start == end) {
      throw Chain.notInShard();
    }
    long first = link.codeAt(start);
    long last = first + end - start - 1;
    return new Bracket(
        chain,
        version,
        first - 1,
        first - 1 + labelAt(chain, first).skipped(),
        last + 1,
        last + 1 + labelAt(chain, last).skipped());
  }

  /** Visits the label at each position that is not none. Their pages are fetched together. */
  private void forEach(Chain[] chains, long[] positions, ObjIntConsumer<Label> visitor) {
    Ranges wanted = new Ranges();
    for (int from = 0; from < positions.length; from += BATCH) {
      int to = Math.min(positions.length, from + BATCH);
      Slab slab = null;
      for (int i = from; i < to; i++) {
        if (positions[i] != Codes.NONE) {
          slab = want(chains[i], positions[i], wanted);
        }
      }
      if (slab != null) {
        wanted.prefetch();
        slab.file().cache().fetch(wanted, Priority.LOAD);
      }
      for (int i = from; i < to; i++) {
        if (positions[i] != Codes.NONE) {
          visitor.accept(labelAt(chains[i], positions[i]), i);
        }
      }
    }
  }

  private Slab want(Chain chain, long position, Ranges wanted) {
    Link link = linkOf(chain, position);
    int ordinal = link.ordinalOf(position);
    if (ordinal < 0 || lineage.importOf(position) == null) {
      throw Chain.notInShard();
    }
    Slab slab = link.slab();
    readerOf(slab).want(ordinal, ordinal + 1, wanted);
    return slab;
  }

  private Label labelAt(Chain chain, long position) {
    Link link = linkOf(chain, position);
    Label label = readerOf(link.slab()).label(link.ordinalOf(position));
    if (label.code() == Codes.NONE) {
      throw link.slab().markChanged();
    }
    return label;
  }

  private static Link linkOf(Chain chain, long position) {
    Link link = chain.linkReaching(position);
    if (link == null) {
      throw Chain.notInShard();
    }
    return link;
  }

  private SlabReader readerOf(Slab slab) {
    reader = reader == null ? new SlabReader(slab) : reader.moveTo(slab);
    return reader;
  }
}
