package dev.permacode.client.imports;

import dev.permacode.client.read.Lookups;
import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.env.Spool;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Deduplicator;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Keys;
import dev.permacode.core.strings.Label;
import dev.permacode.core.strings.Packer;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Cells;
import dev.permacode.core.values.RowTally;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The first of an import's two sorts. It puts the pairs in the order in which they will be stored,
 * which gives each new one its position. That shows the values with two codes.
 */
public final class ByValue {
  private static final int BYTES_HANDED_AT_ONCE = 1 << 20;

  /** New strings of one shard, packed without labels, and their codes. */
  record Block(
      int shard,
      int count,
      int plainBytes,
      int places,
      Supplier<byte[]> strings,
      Supplier<byte[]> codes) {}

  private final Workspace workspace;
  private final ShardMap shardMap;
  private final Lookups lookups;
  private final Lineage base;
  private final Faults faults;
  private final Piles piles;
  private final Spool spool;
  private final LongAccumulator highestRead = new LongAccumulator(Math::max, 0);
  private final LongAdder rowsSorted = new LongAdder();
  private final LongAdder known = new LongAdder();
  private final LongAdder digest = new LongAdder();

  public ByValue(Workspace workspace, Lookups lookups, Lineage base, Faults faults) {
    this.workspace = workspace;
    this.shardMap = workspace.shardMap;
    this.lookups = lookups;
    this.base = base;
    this.faults = faults;
    this.piles = new Piles(workspace, 0, -1);
    this.spool = workspace.newSpool();
  }

  /** Takes one thread's pairs. */
  public final class Feed {
    private Rows hand = new Rows(0, 0);
    private long highest;

    public void add(Strings values, int row, long code) {
      hand.values.add(values, row);
      hand.add(shardMap.hash.of(values, row), code);
      addSpent(code);
      piles.dealIfFull(hand);
    }

    /** Notes a code that must not be given out, whether or not it has a value. */
    public void addSpent(long code) {
      highest = Math.max(highest, code);
    }

    public void end() {
      piles.deal(hand);
      hand = new Rows(0, 0);
      highestRead.accumulate(highest);
    }
  }

  /** In place of sorting, once every feed has ended. The last part has the tally. */
  public void handOver(long rule, RowTally tally, Consumer<HandOver> taker) {
    List<HandOver.Page> pages = new ArrayList<>();
    piles.handOver(
        page -> {
          pages.add(page);
          if (pages.stream().mapToLong(it -> it.bytes().length).sum() >= BYTES_HANDED_AT_ONCE) {
            taker.accept(new HandOver(rule, List.copyOf(pages), 0, Optional.empty()));
            pages.clear();
          }
        });
    taker.accept(new HandOver(rule, pages, highestRead.get(), Optional.of(tally)));
  }

  public void takeOver(HandOver part) {
    part.pages().forEach(piles::takeOver);
    highestRead.accumulate(part.highestCode());
  }

  public long rowsSorted() {
    return rowsSorted.sum();
  }

  /** How many distinct pairs the dictionary has already. */
  public long known() {
    return known.sum();
  }

  /** Runs both sorts, once every feed has ended. Throws if there is any fault. */
  public Sorted sort(boolean allowGaps) {
    long size = Math.max(base.head().size(), highestRead.get());
    ByCode byCode = new ByCode(workspace, base.head().size(), size, faults, allowGaps);
    ErasedCodes erased = new ErasedCodes(shardMap, base.head().size(), size);
    List<Piles.Pile> all = piles.inOrder();
    List<List<Block>> byPile = new ArrayList<>(Collections.nCopies(all.size(), List.of()));
    workspace.parallel(all.size(), i -> byPile.set(i, sort(all.get(i), i, byCode, erased)));
    erased.check(faults);
    Blocks blocks = new Blocks(byPile);
    Listing listing = byCode.sort(blocks);
    faults.refuseIfAny();
    return new Sorted(
        workspace, base.head(), size, blocks, listing, digest.sum() + byCode.digest());
  }

  private List<Block> sort(Piles.Pile pile, int number, ByCode byCode, ErasedCodes erased) {
    Rows rows = read(pile);
    pile.free();
    int[] order = distinct(rows, pile);
    List<Block> blocks = new ArrayList<>();
    ByCode.Feed feed = byCode.new Feed(number);
    Rows batch = new Rows(0, 0);
    for (int from = 0, to; from < order.length; from = to) {
      to = rows.endOfWeight(order, from, workspace.handWeight);
      batch.setTo(rows, order, from, to);
      int[] fresh = newIn(batch);
      for (int row : fresh) {
        erased.note(batch.values, row, batch.numbers[row]);
      }
      cut(batch, fresh, blocks, feed);
    }
    feed.end();
    rowsSorted.add(pile.count);
    return blocks;
  }

  /** A pile that doesn't fit is one value's rows, and shrinks to next to nothing as it is read. */
  private Rows read(Piles.Pile pile) {
    boolean fits = pile.weight() <= workspace.pileWeight;
    Rows rows = fits ? new Rows((int) pile.count, (int) pile.valueBytes) : new Rows(0, 0);
    for (int page = 0; page < pile.pages(); page++) {
      pile.read(page, rows);
      if (!fits) {
        Rows fewer = new Rows(0, 0);
        for (int row : distinct(rows, pile)) {
          fewer.values.add(rows.values, row);
          fewer.add(rows.keys[row], rows.numbers[row]);
        }
        rows = fewer;
      }
    }
    return rows;
  }

  /** A row for each value, in segment order. */
  private int[] distinct(Rows rows, Piles.Pile pile) {
    int spare = Long.numberOfLeadingZeros(pile.mostKey - pile.leastKey);
    int[] places = new int[rows.count];
    for (int row = 0; row < rows.count; row++) {
      places[row] = (int) (((rows.keys[row] - pile.leastKey) << spare) >>> Integer.SIZE);
    }
    Deduplicator deduplicator = new Deduplicator();
    int count =
        deduplicator.run(
            rows.values,
            places,
            (a, b) ->
                KeyedHash.compare(rows.keys[a], rows.values, a, rows.keys[b], rows.values, b));
    int[] order = Arrays.copyOf(deduplicator.distinct(), count);
    BitSet reported = new BitSet();
    for (int row = 0; count < rows.count && row < rows.count; row++) {
      int rank = deduplicator.ranks()[row];
      long low = Math.min(rows.numbers[row], rows.numbers[order[rank]]);
      long high = Math.max(rows.numbers[row], rows.numbers[order[rank]]);
      if (low != high && !reported.get(rank)) {
        reported.set(rank);
        String value = Cells.of(rows.values, row);
        faults.add(
            Faults.Kind.TWO_CODES,
            low,
            () -> "%s has %d and %d".formatted(Cells.show(value), low, high));
      }
    }
    return order;
  }

  /** The rows that the dictionary lacks. It must have the others just as they are. */
  private int[] newIn(Rows batch) {
    long[] held =
        base.count(shardMap.spec) == 0
            ? new long[batch.count]
            : lookups.encode(base.head(), batch.values).array();
    int[] fresh = new int[batch.count];
    int count = 0;
    for (int row = 0; row < batch.count; row++) {
      long code = batch.numbers[row];
      long own = held[row];
      if (own == Codes.NONE && code > base.head().size()) {
        fresh[count++] = row;
      } else if (own != code) {
        String value = Cells.of(batch.values, row);
        faults.add(
            Faults.Kind.CLASH,
            code,
            () ->
                "%s has %d, and %s"
                    .formatted(
                        Cells.show(value),
                        code,
                        own == Codes.NONE
                            ? "the dictionary has used or retired that code"
                            : own + " in the dictionary"));
      }
    }
    known.add(batch.count - count);
    return Arrays.copyOf(fresh, count);
  }

  private void cut(Rows batch, int[] fresh, List<Block> blocks, ByCode.Feed feed) {
    if (fresh.length == 0) {
      return;
    }
    DictionarySpec spec = shardMap.spec;
    Keys keys = Keys.of(batch.values);
    for (int from = 0, to = 0; from < fresh.length; from = to) {
      int shard = spec.shardOf(batch.keys[fresh[from]]);
      int places = 0;
      long terms = 0;
      for (; to < fresh.length && spec.shardOf(batch.keys[fresh[to]]) == shard; to++) {
        int row = fresh[to];
        places += (int) KeyedHash.placeInRange(batch.keys[row], spec.shards());
        terms +=
            Label.termOfCode(
                shardMap.hash.digestTerm(batch.values, row, batch.keys[row]), batch.numbers[row]);
        feed.add(batch.numbers[row]);
      }
      digest.add(terms);
      Packer packer = new Packer(keys, fresh, from, to, Integer.MAX_VALUE);
      blocks.add(
          new Block(
              shard,
              to - from,
              packer.plainBytes(),
              places,
              spool.keep(packer.block()),
              spool.keep(Rows.pack(batch.numbers, fresh, from, to))));
    }
  }
}
