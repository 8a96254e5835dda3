package dev.permacode.client.imports;

import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Cells;
import java.util.Arrays;
import java.util.List;

/** An import's new strings in the order of their positions. A <em>rank</em> counts them from 0. */
final class Blocks {
  final List<ByValue.Block> all;
  private final long[] blockStarts;
  private final long[] pileStarts;

  Blocks(List<List<ByValue.Block>> byPile) {
    all = byPile.stream().flatMap(List::stream).toList();
    blockStarts = new long[all.size() + 1];
    for (int block = 0; block < all.size(); block++) {
      blockStarts[block + 1] = blockStarts[block] + all.get(block).count();
    }
    pileStarts = new long[byPile.size()];
    for (int pile = 0, block = 0; pile < byPile.size(); block += byPile.get(pile++).size()) {
      pileStarts[pile] = blockStarts[block];
    }
  }

  long count() {
    return blockStarts[all.size()];
  }

  long firstRankOfBlock(int block) {
    return blockStarts[block];
  }

  long firstRankOfPile(int pile) {
    return pileStarts[pile];
  }

  /** For a message. */
  String show(long rank) {
    int found = Arrays.binarySearch(blockStarts, rank);
    int block = found >= 0 ? found : -found - 2;
    Strings strings = PackedBlock.unpack(all.get(block).strings().get());
    return Cells.show(Cells.of(strings, (int) (rank - blockStarts[block])));
  }
}
