package dev.permacode.client.load;

import dev.permacode.client.routing.Router;
import dev.permacode.core.env.Permits;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Spool;
import dev.permacode.core.strings.Keys;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.Packer;
import dev.permacode.core.strings.Shapes;
import dev.permacode.core.strings.Slots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;

/**
 * Turns a wave's lanes into pieces, and numbers each group's distinct strings from its first
 * position.
 */
final class Cutter {
  private static final long GROUP_BYTES = 512 << 10;

  /** Neighbouring partitions of one shard. */
  record Group(int shard, int from, int to, int count, long bytes) implements Router.Parcel {}

  private final Scheduler scheduler;
  private final Geometry geometry;
  private final Shapes shapes;
  private final List<Lane> lanes;
  private final Partitions partitions;
  private final int[] nextNumbers;
  private final Optional<BitSet> toClose;
  private final int[] groupsLeft;
  private final List<Group> groups = new ArrayList<>();
  private final Permits cores;
  private final Queue<Ranker> rankers = new ConcurrentLinkedQueue<>();

  private final int positions;

  /** In pages: for each slot's position, the number of its string. */
  private final AtomicReferenceArray<int[]> numbers;

  /**
   * Plans the groups.
   *
   * @param nextNumbers for each shard, the number of the run's next piece
   * @param toClose in a run's last wave, the shards that need a piece which says so (R5)
   */
  Cutter(
      Scheduler scheduler,
      Geometry geometry,
      Shapes shapes,
      List<Lane> lanes,
      int[] nextNumbers,
      Optional<BitSet> toClose) {
    this.scheduler = scheduler;
    this.geometry = geometry;
    this.shapes = shapes;
    this.lanes = lanes;
    this.partitions = new Partitions(scheduler, geometry, lanes);
    this.nextNumbers = nextNumbers;
    this.toClose = toClose;
    this.groupsLeft = new int[nextNumbers.length];
    this.cores = new Permits(scheduler, scheduler.parallelism());
    this.positions = partitions.firstPosition(geometry.partitions());
    this.numbers = new AtomicReferenceArray<>(geometry.pagesFor(positions));
    pageOfNumbers(0)[0] = 0;
    plan(lanes.stream().mapToLong(Lane::longKeyBytes).sum() / positions + Slots.WORDS * Long.BYTES);
  }

  private void plan(long bytesPerSlot) {
    int perShard = geometry.partitions() / geometry.shards();
    for (int from = 0, to = 1; from < geometry.partitions(); from = to++) {
      int shard = from / perShard;
      while (to / perShard == shard && slotsIn(from, to + 1) * bytesPerSlot <= GROUP_BYTES) {
        to++;
      }
      int count = slotsIn(from, to);
      boolean closes = toClose.isPresent() && toClose.get().get(shard);
      if (count > 0 && toClose.isPresent() && !closes) {
        throw new IllegalStateException(
            "Shard " + shard + " has strings, and was said to have none.");
      } else if (count > 0 || closes) {
        groups.add(new Group(shard, from, to, count, count * bytesPerSlot));
        groupsLeft[shard]++;
      }
    }
  }

  private int slotsIn(int from, int to) {
    return partitions.firstPosition(to) - partitions.firstPosition(from);
  }

  List<Group> groups() {
    return groups;
  }

  List<Piece> cut(List<Group> frame) {
    return cores.call(
        () -> {
          Ranker idle = rankers.poll();
          Ranker ranker = idle != null ? idle : new Ranker(geometry, shapes, partitions);
          List<Piece> pieces = new ArrayList<>();
          frame.forEach(group -> cut(group, ranker, pieces));
          rankers.add(ranker);
          return pieces;
        });
  }

  private void cut(Group group, Ranker ranker, List<Piece> pieces) {
    int count = ranker.run(group.from(), group.to());
    int first = partitions.firstPosition(group.from());
    keepNumbers(group, ranker, first);
    int tag = ranker.commonShape();
    Keys keys = ranker.keys(tag < 0 ? count : 0);
    int from = 0;
    do {
      int to;
      byte[] block;
      if (tag >= 0) {
        to = Math.min(count, from + Slots.mostInBlock(shapes, tag));
        block = ranker.blockOfOneShape(tag, from, to);
      } else {
        Packer packer =
            new Packer(keys, ranker.counting(count), from, count, PackedBlock.TARGET_BYTES);
        to = packer.end();
        block = packer.block();
      }
      int places = ranker.sumOfPlaces(from, to);
      pieces.add(number(group.shard(), to == count, first + from, to - from, places, block));
      from = to;
    } while (from < count);
  }

  private void keepNumbers(Group group, Ranker ranker, int first) {
    for (int done = 0, step; done < group.count(); done += step) {
      int position = partitions.firstPosition(group.from()) + done;
      int at = position & (geometry.pageLength() - 1);
      step = Math.min(group.count() - done, geometry.pageLength() - at);
      ranker.copyRanks(done, step, first, pageOfNumbers(position >>> geometry.pageBits()), at);
    }
  }

  private int[] pageOfNumbers(int page) {
    return numbers.updateAndGet(
        page, known -> known != null ? known : SpareArrays.INTS.take(geometry.pageLength()));
  }

  private synchronized Piece number(
      int shard, boolean endsGroup, int first, int count, int places, byte[] packed) {
    groupsLeft[shard] -= endsGroup ? 1 : 0;
    boolean last = toClose.isPresent() && groupsLeft[shard] == 0;
    return new Piece(shard, nextNumbers[shard]++, last, first, count, places, packed);
  }

  /** Once every group is cut: lets go of the keys, and keeps the way from strings back to rows. */
  WayBack keepWayBack(Spool spool) {
    lanes.forEach(Lane::giveBackKeys);
    lanes.forEach(lane -> lane.rows.keep(lane.slotLimit(), spool));
    int[] starts =
        IntStream.concat(groups.stream().mapToInt(Group::from), IntStream.of(geometry.partitions()))
            .map(partitions::firstPosition)
            .toArray();
    WayBack.Page[] pages = new WayBack.Page[numbers.length()];
    scheduler.parallel(
        pages.length,
        Wave.threadsFor(scheduler, positions),
        page -> pages[page] = keepPage(page, starts, spool));
    return new WayBack(
        geometry, positions, List.of(pages), lanes.stream().map(lane -> lane.rows).toList());
  }

  private WayBack.Page keepPage(int page, int[] starts, Spool spool) {
    int first = Math.max(1, page << geometry.pageBits());
    int end = Math.min(positions, (page + 1) << geometry.pageBits());
    int from = Arrays.binarySearch(starts, first);
    int to = Arrays.binarySearch(starts, end);
    return new WayBack.Page(
        starts[from >= 0 ? from : ~from - 1],
        starts[to >= 0 ? to : ~to],
        spool.keep(numbers.get(page)),
        spool.keep(partitions.blocksBetween(first, end)));
  }

  /** In place of {@link #keepWayBack}, if no codes are wanted. */
  void giveBackAll() {
    lanes.forEach(Lane::giveBackKeys);
    lanes.forEach(lane -> lane.rows.giveBack());
    SpareArrays.INTS.giveBack(pagesOfNumbers());
  }

  private List<int[]> pagesOfNumbers() {
    return IntStream.range(0, numbers.length()).mapToObj(numbers::get).toList();
  }
}
