package dev.permacode.simulator.faults;

import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Wiretap;
import dev.permacode.simulator.world.Chance;
import dev.permacode.simulator.world.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Keeps some messages of every kind, the rarest most surely, and delivers them in later storms,
 * again and again. Some arrived once when they were sent, and some never did.
 */
final class Latecomers implements Network.Detainer {
  /** The first few of a kind are all kept, and ever fewer after them. */
  private static final int SURELY_KEPT = 4;

  private static final Duration MINUTES = Duration.ofMinutes(2);

  private record Kept(String kind, long sentNanos, Runnable delivery) {}

  private final Cluster cluster;
  private final Chance chance;
  private final Predicate<String> mayArrive;
  private final Map<String, Integer> seen = new HashMap<>();
  private final List<Kept> kept = new ArrayList<>();
  private boolean stormy;

  /** {@code mayArrive} is asked before each late delivery, with the message's kind. */
  Latecomers(Cluster cluster, Predicate<String> mayArrive) {
    this.cluster = cluster;
    this.chance = cluster.chance;
    this.mayArrive = mayArrive;
  }

  @Override
  public boolean detains(byte[] request, boolean isReply, Runnable delivery) {
    String kind = (isReply ? "reply to " : "") + Wiretap.kindOf(request);
    int count = seen.merge(kind, 1, Integer::sum);
    // An old message does most harm just beside a new one like it.
    boolean crowded = stormy && chance.below(count + 2 * SURELY_KEPT) < 2 * SURELY_KEPT;
    if (crowded) {
      Duration span = chance.micros(100, 20_000);
      deliverWithin(span, kept.stream().filter(old -> old.kind.equals(kind)).toList());
      cluster.world.after(chance.within(span), delivery);
    }
    boolean keeps = chance.below(count) < SURELY_KEPT;
    if (keeps) {
      kept.add(new Kept(kind, cluster.world.nanos(), delivery));
      cluster.coverage.sent().add(kind);
    }
    return crowded || (keeps && stormy && chance.oneIn(4));
  }

  void startStorm(Duration span) {
    stormy = true;
    int percent = chance.pickOf(10, 100);
    deliverWithin(span, kept.stream().filter(_ -> chance.percent(percent)).toList());
  }

  /** For a storm that has just started, and may have drawn only a tenth of the messages. */
  void addOldestOfEachKind(Duration span) {
    Set<String> kinds = new HashSet<>();
    deliverWithin(span, kept.stream().filter(message -> kinds.add(message.kind)).toList());
  }

  /** Lets minutes pass, so that everything kept so far is that late. */
  void age() {
    cluster.world.runFor(MINUTES);
  }

  private void deliverWithin(Duration span, List<Kept> messages) {
    messages.forEach(message -> cluster.world.after(chance.within(span), () -> deliver(message)));
  }

  private void deliver(Kept message) {
    if (stormy && mayArrive.test(message.kind)) {
      Duration late = Duration.ofNanos(cluster.world.nanos() - message.sentNanos);
      cluster.world.log("FAULT", () -> message.kind + " arrives " + late + " late");
      if (late.compareTo(MINUTES) >= 0) {
        cluster.coverage.minutesLate().add(message.kind);
      }
      message.delivery.run();
    }
  }

  void endStorm() {
    stormy = false;
  }
}
