package dev.permacode.server.replica;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.strings.BlockUnion;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.OpenBlock;
import dev.permacode.core.strings.PackedCodes;
import dev.permacode.core.strings.Strings;
import dev.permacode.server.replica.Offers.Waiting;
import dev.permacode.storage.Chain;
import dev.permacode.storage.Finder;
import dev.permacode.storage.Holdings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The anti-join: one search for several pieces of a shard. Reusable; not thread-safe. */
final class GroupSearch {
  /** A piece whose strings have been checked, and start at {@code from} among the group's. */
  private record Opened(Waiting offer, OpenBlock strings, long[] hashes, int from) {}

  private static final int LARGE_PIECE_BYTES = 64 << 10;

  /** Pieces with fewer strings, on average, share their slices. */
  private static final int SMALL_PIECE_STRINGS = 256;

  private final Holdings holdings;
  private final Candidates candidates;
  private final ReplicaLookups.Proof proof;
  private final DictionarySpec spec;
  private final KeyedHash hash;
  private final Finder finder;
  private final BlockUnion all;
  private final Strings strings = new Strings();
  private final Strings keyBuffer = new Strings();

  GroupSearch(Shards shards, KeyedHash hash, Candidates candidates, ReplicaLookups.Proof proof) {
    this.holdings = shards.holdings;
    this.candidates = candidates;
    this.proof = proof;
    this.spec = shards.spec;
    this.hash = hash;
    this.all = new BlockUnion(spec.shards());
    this.finder = holdings.newFinder();
  }

  /** A piece that is at fault fails alone. */
  void answer(List<Waiting> group) {
    all.clear();
    List<Opened> together = new ArrayList<>();
    // One run's pieces seldom share a string or a page, so only small ones gain by merging.
    boolean oneRun = group.stream().allMatch(offer -> offer.run() == group.getFirst().run());
    boolean shares =
        !oneRun
            && group.stream().mapToLong(offer -> offer.size().count()).sum()
                < (long) SMALL_PIECE_STRINGS * group.size();
    for (Waiting offer : group) {
      try {
        boolean alone = group.size() == 1 || (oneRun && isLarge(offer));
        Opened piece =
            alone || shares
                ? open(offer, keyBuffer, strings, all.count())
                : open(offer, new Strings(0, 0), new Strings(0, 0), all.count());
        // Equal strings may differ in their labels.
        if (alone || piece.strings.hasLabels()) {
          finish(piece, search(offer.target(), piece.strings, piece.hashes));
        } else {
          all.add(piece.strings, piece.hashes, 0, piece.hashes.length);
          together.add(piece);
        }
      } catch (PermacodeException failure) {
        offer.codes().completeExceptionally(failure);
      }
    }
    if (!together.isEmpty()) {
      searchTogether(together, shares);
    }
  }

  private static boolean isLarge(Waiting offer) {
    return offer.piece().strings().length >= LARGE_PIECE_BYTES;
  }

  private Opened open(Waiting offer, Strings forKeys, Strings forStrings, int from) {
    if (offer.piece().number() < 0) {
      throw PermacodeException.invalid("A piece has a negative number.");
    }
    OpenBlock block = OpenBlock.of(offer.piece().strings(), forKeys, forStrings);
    long[] hashes = block.hashes(hash);
    checkPlaces(offer.piece(), hashes);
    checkOrder(offer.piece().shard(), block, hashes);
    return new Opened(offer, block, hashes, from);
  }

  private void searchTogether(List<Opened> pieces, boolean shares) {
    BlockUnion.Distinct distinct = all.distinct();
    Finder.Found found =
        search(pieces.getFirst().offer.target(), distinct.strings(), distinct.hashes());

    if (shares) {
      finishTogether(pieces, distinct, found);
      return;
    }
    for (Opened piece : pieces) {
      int end = piece.from + piece.hashes.length;
      finish(piece, found.select(Arrays.copyOfRange(distinct.ranks(), piece.from, end)));
    }
  }

  /** The pieces' own strings are gone by now, since each was opened into the same lists. */
  private void finishTogether(
      List<Opened> pieces, BlockUnion.Distinct distinct, Finder.Found found) {
    int[] placeAmongMisses = new int[found.codes.length];
    Arrays.fill(placeAmongMisses, -1);
    for (int i = 0; i < found.missCount; i++) {
      placeAmongMisses[found.misses[i]] = i;
    }
    List<Candidates.Member> members = new ArrayList<>();
    List<byte[]> answers = new ArrayList<>();
    for (Opened piece : pieces) {
      long[] codes = new long[piece.hashes.length];
      int[] misses = new int[codes.length];
      int missCount = 0;
      for (int i = 0; i < codes.length; i++) {
        int rank = distinct.ranks()[piece.from + i];
        int place = placeAmongMisses[rank];
        codes[i] = found.codes[rank];
        // A flipped bit in any of these would give a string another's code (R4).
        if (distinct.hashes()[rank] != piece.hashes[i]
            || (place < 0 ? codes[i] == Codes.NONE : found.misses[place] != rank)) {
          throw PermacodeException.damaged(
              "A load's strings changed in memory. Test this machine's memory.");
        }
        misses[missCount] = place;
        missCount += place < 0 ? 0 : 1;
      }
      members.add(
          new Candidates.Member(
              piece.offer.run(), piece.offer.piece(), Arrays.copyOf(misses, missCount)));
      answers.add(PackedCodes.pack(codes));
    }
    candidates.addTogether(
        members, new Candidates.Searched(distinct.strings(), distinct.hashes(), found));
    for (int i = 0; i < pieces.size(); i++) {
      pieces.get(i).offer.codes().complete(answers.get(i));
    }
  }

  private Finder.Found search(Offers.Target target, OpenBlock distinct, long[] hashes) {
    return holdings.reading(
        () -> {
          Chain chain = proof.proven(target.shard(), target.base());
          return finder.findNew(target.shard(), chain, target.base().size(), distinct, hashes);
        });
  }

  private void finish(Opened piece, Finder.Found found) {
    Waiting offer = piece.offer;
    candidates.add(
        offer.run(), offer.piece(), new Candidates.Searched(piece.strings, piece.hashes, found));
    offer.codes().complete(PackedCodes.pack(found.codes));
  }

  /** The writer hashed the same strings, so a bit that has flipped in one since then shows (R4). */
  private void checkPlaces(NodeRequest.Piece piece, long[] hashes) {
    int places = 0;
    for (long each : hashes) {
      places += (int) KeyedHash.placeInRange(each, spec.shards());
    }
    if (places != piece.places()) {
      throw PermacodeException.damaged(
          "A load's strings changed on their way. Test the memory of this machine and of the writer's.");
    }
  }

  /** The writer's word is not taken: a string in the wrong shard could get a second code. */
  private void checkOrder(int shard, OpenBlock block, long[] hashes) {
    int last = hashes.length - 1;
    boolean ordered =
        last < 0 || (spec.shardOf(hashes[0]) == shard && spec.shardOf(hashes[last]) == shard);
    for (int i = 0; i < last; i++) {
      if (Long.compareUnsigned(hashes[i], hashes[i + 1]) >= 0) {
        ordered &= hashes[i] == hashes[i + 1] && block.compare(i, i + 1) < 0;
      }
    }
    if (!ordered) {
      throw PermacodeException.invalid("A piece is out of order, or in the wrong shard.");
    }
  }
}
