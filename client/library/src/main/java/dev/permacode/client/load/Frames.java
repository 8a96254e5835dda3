package dev.permacode.client.load;

import dev.permacode.client.routing.ClientContext;
import dev.permacode.client.routing.Router;
import dev.permacode.core.env.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Cuts bulk work into requests of a good size, and keeps every node busy with them. */
final class Frames {
  private static final long MIN_WEIGHT = 256 << 10;
  private static final long MAX_WEIGHT = 4 << 20;

  /** A thread waits for each frame, so there are more than there are cores. */
  private static final int MIN_IN_FLIGHT = 16;

  private final ClientContext context;
  private final Router router;
  private final long maxWeight;
  private final int inFlight;

  Frames(ClientContext context, Router router) {
    this.context = context;
    this.router = router;
    this.inFlight = Math.max(MIN_IN_FLIGHT, 2 * context.scheduler().parallelism());
    this.maxWeight = Math.min(MAX_WEIGHT, context.options().memoryBytes() / 16 / inFlight);
  }

  /**
   * Hands over frames of parcels for one server each, or for several if there are many and each has
   * little. A weight is about a parcel's plain bytes.
   */
  <P extends Router.Parcel> void forEach(
      List<P> parcels, ToLongFunction<P> weight, Consumer<List<P>> send) {
    long total = parcels.stream().mapToLong(weight).sum();
    long target = Math.min(maxWeight, Math.max(MIN_WEIGHT, total / (4L * inFlight)));
    Map<Integer, List<P>> byServer = router.choice.byServer(parcels, router.choice.routing());
    Scheduler scheduler = context.scheduler();
    if (router.grid.takes(total)) {
      List<List<P>> columns = router.grid.byColumn(byServer);
      // All at once if memory allows, so that each meets the other writers' at its relay.
      int atOnce = total <= inFlight * maxWeight ? columns.size() : inFlight;
      scheduler.parallel(
          columns.size(), atOnce, i -> cut(columns.get(i), weight, maxWeight).forEach(send));
      return;
    }
    List<List<P>> shares = new ArrayList<>(byServer.values());
    // Each writer starts at another node, so that many writers don't all queue at the first.
    Collections.rotate(shares, (int) scheduler.randomLong());
    // To wake a thread for less than a frame costs more than it gains.
    int hands = (int) Math.min(inFlight, 1 + total / Math.min(MIN_WEIGHT, Math.max(1, maxWeight)));
    List<List<List<P>>> byNode =
        shares.size() > hands
            ? deal(shares, hands).stream().map(hand -> cut(hand, weight, maxWeight)).toList()
            : shares.stream().map(share -> cut(share, weight, target)).toList();
    // Each node has its own threads. Shared ones would pile up at the slowest, and idle the rest.
    int perNode = Math.max(1, inFlight / Math.max(1, byNode.size()));
    scheduler.parallel(
        byNode.size(),
        inFlight,
        node -> {
          List<List<P>> frames = byNode.get(node);
          scheduler.parallel(frames.size(), perNode, i -> send.accept(frames.get(i)));
        });
  }

  /**
   * A thread waits for a frame's requests together. So every node has its share at once, if memory
   * allows, and searches for it with the other writers'.
   */
  private static <P> List<List<P>> deal(List<List<P>> shares, int count) {
    List<List<P>> hands = Stream.<List<P>>generate(ArrayList::new).limit(count).toList();
    for (int i = 0; i < shares.size(); i++) {
      hands.get(i % count).addAll(shares.get(i));
    }
    return hands;
  }

  private static <P> List<List<P>> cut(List<P> parcels, ToLongFunction<P> weight, long target) {
    List<List<P>> frames = new ArrayList<>();
    for (int from = 0, to = 0; from < parcels.size(); from = to) {
      long sum = weight.applyAsLong(parcels.get(to++));
      while (to < parcels.size() && (sum += weight.applyAsLong(parcels.get(to))) <= target) {
        to++;
      }
      frames.add(parcels.subList(from, to));
    }
    return frames;
  }
}
