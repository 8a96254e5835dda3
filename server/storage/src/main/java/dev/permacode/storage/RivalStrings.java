package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.index.DamagedRun;
import dev.permacode.storage.index.IndexRun;
import dev.permacode.storage.index.Outline.Cell;
import dev.permacode.storage.index.Pairs;
import dev.permacode.storage.index.RunOutput;
import dev.permacode.storage.index.RunReader;
import java.util.List;

/**
 * Finds the strings of a staged slab that rival loads have committed. Every replica does this, so
 * it leaves the shard's index on the disk. It reads through one side and looks into the other,
 * whichever is quicker, so a backfill pays little for a small rival.
 */
final class RivalStrings {

  /** So many strings are read through in the time of one search in a segment with no index. */
  private static final int STRINGS_PER_SEARCH = 8;

  /** Bounds the heap that a staged slab's own run takes, to about 20 MB (R12). */
  private static final int MOST_TO_INDEX = 1 << 24;

  /** Hears of a staged string that a rival has, perhaps more than once. */
  interface Drops {
    void drop(int ordinal, long digestTerm);
  }

  private final DictionarySpec spec;
  private final KeyedHash hash;
  private final Slab staged;
  private final Ranks ranks;
  private final Cell rivals;
  private final Drops drops;
  private final StringSearch search;

  /** The rivals are the chain's strings with codes above {@code after} and up to {@code size}. */
  RivalStrings(DictionarySpec spec, Slab staged, Chain chain, long after, long size, Drops drops) {
    this.spec = spec;
    this.hash = spec.hash();
    this.staged = staged;
    this.ranks = new Ranks(chain);
    this.rivals = Cell.anywhereIn(ranks.countThrough(after), ranks.countThrough(size));
    this.drops = drops;
    this.search = new StringSearch(spec, hash, Slab::open, false);
  }

  /** Returns false if damage in the staged slab may have hidden some. */
  boolean find() {
    try {
      findInSoundSlab();
      return true;
    } catch (DamagedRun e) {
      throw PermacodeException.damaged(e.getMessage() + " Test this machine's memory.");
    } catch (PermacodeException e) {
      if (!staged.isDamaged()) {
        throw e;
      }
      findInSoundPages();
      return false;
    }
  }

  private void findInSoundSlab() {
    long theirs = rivals.to() - rivals.from();
    double own = staged.header().count();
    if (own * ranks.mostSegmentsIn(rivals.from(), rivals.to()) * STRINGS_PER_SEARCH < theirs) {
      SlabScan.all(staged, hash, this::lookAmongRivals);
    } else if (theirs * STRINGS_PER_SEARCH > own && own <= MOST_TO_INDEX) {
      probeOwnRun();
    } else {
      ranks.scan(hash, rivals.from(), rivals.to(), this::lookAmongStaged);
    }
  }

  /** If these drops come to the catalog's digest, a repair can use what is left of the slab. */
  private void findInSoundPages() {
    SlabReader stored = new SlabReader(staged);
    Strings one = new Strings();
    for (int ordinal = 0; ordinal < staged.header().count(); ordinal++) {
      one.clear();
      try {
        stored.read(ordinal, one);
      } catch (PermacodeException unreadable) {
        continue;
      }
      lookAmongRivals(one, hash.ofAll(one), 0, 1, ordinal);
    }
  }

  private void lookAmongRivals(Strings strings, long[] hashes, int from, int to, int firstOrdinal) {
    for (int i = from; i < to; i++) {
      if (search.codeIn(ranks, rivals, strings, i, hashes[i]) != Codes.NONE) {
        drops.drop(firstOrdinal + i, hash.digestTerm(strings, i, hashes[i]));
      }
    }
  }

  private void lookAmongStaged(Strings strings, long[] hashes, int from, int to, long firstRank) {

    Cell all = Cell.anywhereIn(0, staged.header().count());
    for (int i = from; i < to; i++) {
      int ordinal = search.ordinalIn(staged, all, strings, i, hashes[i]);
      if (ordinal != StringSearch.ABSENT) {
        drops.drop(ordinal, hash.bareTerm(strings, i, hashes[i]));
      }
    }
  }

  private void probeOwnRun() {
    IndexRun run = ownRun();
    RunReader index = new RunReader(IndexRun.Copy.FIRST);
    SlabReader stored = new SlabReader(staged);
    Pairs wanted = new Pairs();
    Pairs matches = new Pairs();
    ranks.scan(
        hash,
        rivals.from(),
        rivals.to(),
        (strings, hashes, from, to, _) -> {
          matches.clear();
          wanted.clear();
          wanted.addFingerprints(hashes, from, to, spec.shards());
          index.probe(run, wanted, 0, wanted.count(), matches);
          for (int match = 0; match < matches.count(); match++) {
            int ordinal = (int) Pairs.first(matches.get(match));
            int i = Pairs.second(matches.get(match));
            if (stored.holds(ordinal, strings, i, hash)) {
              drops.drop(ordinal, hash.bareTerm(strings, i, hashes[i]));
            }
          }
        });
  }

  private IndexRun ownRun() {
    try {
      return buildOwnRun();
    } catch (DamagedRun inItsDraftWhichIsNowGone) {
      return buildOwnRun();
    }
  }

  private IndexRun buildOwnRun() {
    Link link = Link.numberedFromOne(staged);
    ShardIndex.View bare =
        new ShardIndex.View(new Ranks(new Chain(List.of(link), link.last())), IndexParts.NONE, 0);
    try (RunOutput output = RunOutput.onHeap(staged.file().scheduler())) {
      List<IndexRun> runs = ShardIndex.build(spec, bare, Long.MAX_VALUE, output);
      output.finish(runs);
      return runs.getFirst();
    }
  }
}
