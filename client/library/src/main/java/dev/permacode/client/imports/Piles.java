package dev.permacode.client.imports;

import dev.permacode.core.env.Spool;
import dev.permacode.core.strings.Keys;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.wire.Codec;
import dev.permacode.core.wire.Tag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The spilling half of a sort: it deals rows out by ranges of their keys, and again where a pile is
 * too large for one thread's memory (R12). Thread-safe.
 */
final class Piles {
  static final int COUNT = 256;

  /** The weight of rows whose values are sure to fit one block. */
  static final long MOST_IN_A_HAND = 2L * PackedBlock.TARGET_BYTES;

  /** Piles are freed in so many steps, so what is made of them can take their memory and disk. */
  private static final int SPOOLS = 8;

  private final Workspace workspace;
  private final long least;
  private final int shift;
  private final List<Pile> piles;

  /** It is closed with the last of its piles. */
  private record SharedSpool(Spool spool, AtomicInteger piles) {
    SharedSpool(Workspace workspace) {
      this(workspace.newSpool(), new AtomicInteger());
    }
  }

  /** For keys from {@code least} to {@code most}. */
  Piles(Workspace workspace, long least, long most) {
    this(
        workspace,
        Stream.generate(() -> new SharedSpool(workspace)).limit(SPOOLS).toList(),
        least,
        most,
        COUNT);
  }

  private Piles(
      Workspace workspace, List<SharedSpool> spools, long least, long most, int mostInUse) {
    this.workspace = workspace;
    this.piles =
        IntStream.range(0, COUNT)
            .mapToObj(i -> new Pile(spools.get(i * spools.size() / COUNT)))
            .toList();
    this.least = least;
    this.shift =
        Long.SIZE - Long.numberOfLeadingZeros(Long.divideUnsigned(most - least, mostInUse));
  }

  /** Rows of one range of keys, in no order. */
  final class Pile {
    private final SharedSpool shared;
    private final List<Supplier<byte[]>> pages = new ArrayList<>();
    private List<byte[]> unspilled = new ArrayList<>();
    private int unspilledBytes;
    long count;
    long valueBytes;
    long leastKey = -1;
    long mostKey;

    private record Page(@Tag(1) List<byte[]> fragments) {}

    private Pile(SharedSpool shared) {
      this.shared = shared;
      shared.piles.incrementAndGet();
    }

    /** Call it once, when its rows have been read. */
    void free() {
      pages.clear();
      if (shared.piles.decrementAndGet() == 0) {
        shared.spool.close();
      }
    }

    long weight() {
      return Rows.weight(count, valueBytes);
    }

    int pages() {
      return pages.size();
    }

    void read(int page, Rows into) {
      fragmentsOf(page).forEach(fragment -> into.addPacked(fragment, workspace.shardMap.hash));
    }

    private List<byte[]> fragmentsOf(int page) {
      return Codec.decode(Page.class, pages.get(page).get()).fragments;
    }

    private void add(Rows rows, @Nullable Keys packed, int[] chosen, int from, int to) {
      byte[] fragment = rows.pack(packed, chosen, from, to);
      synchronized (this) {
        for (int i = from; i < to; i++) {
          cover(rows.keys[chosen[i]]);
          valueBytes += packed == null ? 0 : rows.values.length(chosen[i]);
        }
        count += to - from;
        unspilled.add(fragment);
        unspilledBytes += fragment.length;
      }
      spillIfOver(workspace.pageBytes);
    }

    private void cover(long key) {
      leastKey = Long.compareUnsigned(key, leastKey) < 0 ? key : leastKey;
      mostKey = Long.compareUnsigned(key, mostKey) > 0 ? key : mostKey;
    }

    private void spillIfOver(int bytes) {
      Page page;
      synchronized (this) {
        if (unspilledBytes <= bytes) {
          return;
        }
        page = new Page(unspilled);
        unspilled = new ArrayList<>();
        unspilledBytes = 0;
      }
      Supplier<byte[]> kept = shared.spool.keep(Codec.encode(Page.class, page));
      synchronized (this) {
        pages.add(kept);
      }
    }
  }

  /** Deals the rows out once they are enough, and then empties them. Call it after each row. */
  void dealIfFull(Rows hand) {
    if (hand.weight() >= workspace.handWeight) {
      deal(hand);
    }
  }

  void deal(Rows hand) {
    int[] ends = new int[COUNT + 1];
    for (int row = 0; row < hand.count; row++) {
      ends[pileOf(hand.keys[row]) + 1]++;
    }
    for (int pile = 1; pile < COUNT; pile++) {
      ends[pile] += ends[pile - 1];
    }
    int[] order = new int[hand.count];
    for (int row = 0; row < hand.count; row++) {
      order[ends[pileOf(hand.keys[row])]++] = row;
    }
    Keys packed = hand.values.count() == 0 ? null : Keys.of(hand.values);
    for (int pile = 0, from = 0; pile < COUNT; from = ends[pile++]) {
      if (from < ends[pile]) {
        piles.get(pile).add(hand, packed, order, from, ends[pile]);
      }
    }
    hand.clear();
  }

  /** In place of sorting. */
  void handOver(Consumer<HandOver.Page> taker) {
    for (Pile pile : finish()) {
      for (int page = 0; page < pile.pages(); page++) {
        taker.accept(
            new HandOver.Page(
                pileOf(pile.leastKey),
                page == 0 ? pile.count : 0,
                page == 0 ? pile.valueBytes : 0,
                pile.leastKey,
                pile.mostKey,
                pile.pages.get(page).get()));
      }
    }
  }

  void takeOver(HandOver.Page page) {
    Pile pile = piles.get(page.pile());
    Supplier<byte[]> kept = pile.shared.spool.keep(page.bytes());
    synchronized (pile) {
      pile.cover(page.leastKey());
      pile.cover(page.mostKey());
      pile.count += page.count();
      pile.valueBytes += page.valueBytes();
      pile.pages.add(kept);
    }
  }

  private int pileOf(long key) {
    return (int) ((key - least) >>> shift);
  }

  /**
   * Once all is dealt: the piles in order. None is empty, and each fits a thread's memory unless it
   * has only one key.
   */
  List<Pile> inOrder() {
    List<Pile> all = finish();
    while (all.stream().anyMatch(this::isTooLarge)) {
      Map<SharedSpool, SharedSpool> successors = new HashMap<>();
      List<Pile> smaller = new ArrayList<>();
      for (Pile pile : all) {
        SharedSpool next =
            successors.computeIfAbsent(pile.shared, old -> new SharedSpool(workspace));
        smaller.addAll(isTooLarge(pile) ? split(pile, next) : List.of(pile));
      }
      all = smaller;
    }
    return all;
  }

  private List<Pile> finish() {
    piles.forEach(pile -> pile.spillIfOver(0));
    piles.stream().filter(pile -> pile.count == 0).forEach(Pile::free);
    return piles.stream().filter(pile -> pile.count > 0).toList();
  }

  private boolean isTooLarge(Pile pile) {
    return pile.weight() > workspace.pileWeight && pile.leastKey != pile.mostKey;
  }

  private List<Pile> split(Pile pile, SharedSpool into) {
    // No more than are needed, since a block of strings ends where its pile does.
    long wanted = Math.min(COUNT, 4 * (pile.weight() / workspace.pileWeight + 1));
    Piles parts = new Piles(workspace, List.of(into), pile.leastKey, pile.mostKey, (int) wanted);
    AtomicInteger nextPage = new AtomicInteger();
    workspace.parallel(
        Math.min(pile.pages(), workspace.scheduler.parallelism()),
        thread -> {
          Rows fragment = new Rows(0, 0);
          Rows hand = new Rows(0, 0);
          for (int page; (page = nextPage.getAndIncrement()) < pile.pages(); ) {
            for (byte[] packed : pile.fragmentsOf(page)) {
              fragment.clear();
              fragment.addPacked(packed, workspace.shardMap.hash);
              parts.addAll(fragment, hand);
            }
          }
          parts.deal(hand);
        });
    pile.free();
    return parts.finish();
  }

  private void addAll(Rows rows, Rows hand) {
    for (int row = 0; row < rows.count; row++) {
      if (rows.values.count() > 0) {
        hand.values.add(rows.values, row);
      }
      hand.add(rows.keys[row], rows.numbers[row]);
      dealIfFull(hand);
    }
  }
}
