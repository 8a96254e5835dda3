package dev.permacode.simulator.log;

import dev.permacode.consensus.Position;
import dev.permacode.consensus.Register;
import dev.permacode.core.PermacodeException;
import dev.permacode.simulator.world.Chance;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The log's part of the witness. It is slow, can be out of some hosts' reach, loses answers, and
 * takes late writes.
 */
final class SimRegister {
  /** No two writes have one number. */
  record Revision(long number, Register.Mark mark) {}

  private final World world;
  private final Chance chance;
  private final Map<Long, Revision> records = new HashMap<>();
  private final Set<String> cutOff = new HashSet<>();
  private final int slowestMillis;
  private int failPercent;
  private Optional<List<Runnable>> detained = Optional.empty();
  private long numbers;
  private int fences;
  private Position position = Position.NONE;

  SimRegister(World world) {
    this.world = world;
    this.chance = world.chance();
    this.slowestMillis = chance.pickOf(2, 20, 100);
  }

  void failCalls(int percent) {
    failPercent = percent;
  }

  void cutOff(LogNode node) {
    cutOff.add(node.address().host());
  }

  /** Holds back leaders' writes, though not fences, and gives their landings as they gather. */
  List<Runnable> detainWrites() {
    detained = Optional.of(new ArrayList<>());
    return detained.orElseThrow();
  }

  void mend() {
    detained = Optional.empty();
    failPercent = 0;
    cutOff.clear();
  }

  /** Returns what puts it back as it is now. */
  Runnable backUp() {
    Map<Long, Revision> copy = Map.copyOf(records);
    return () -> records.putAll(copy);
  }

  int fences() {
    return fences;
  }

  long term() {
    return records.values().stream().mapToLong(it -> it.mark.term()).max().orElse(0);
  }

  /** Of the last write that landed. */
  Position position() {
    return position;
  }

  Register seenFrom(SimProcess process) {
    return (cluster, change) -> {
      while (true) {
        Optional<Revision> seen = read(process, cluster);
        Optional<Register.Mark> next = seen.map(it -> change.apply(it.mark));
        if (next.equals(seen.map(Revision::mark))
            || replace(process, cluster, seen, next.orElseThrow()).isPresent()) {
          return next;
        }
      }
    };
  }

  Optional<Revision> read(SimProcess process, long cluster) {
    travel(process);
    Optional<Revision> found = Optional.ofNullable(records.get(cluster));
    travel(process);
    return found;
  }

  Optional<Revision> replace(
      SimProcess process, long cluster, Optional<Revision> seen, Register.Mark mark) {
    Revision next = new Revision(++numbers, mark);
    if (detained.isPresent() && !isFence(mark)) {
      detained.get().add(() -> land(cluster, seen, next));
      throw silence();
    } else if (!cutOff.contains(process.host())
        && failPercent < 100
        && chance.percent(failPercent)) {
      world.after(chance.within(Duration.ofSeconds(10)), () -> land(cluster, seen, next));
      throw silence();
    }
    travel(process);
    boolean landed = land(cluster, seen, next);
    travel(process);
    return Optional.of(next).filter(_ -> landed);
  }

  private static boolean isFence(Register.Mark mark) {
    return mark.term() > mark.at().term();
  }

  private boolean land(long cluster, Optional<Revision> seen, Revision next) {
    boolean lands = seen.equals(Optional.ofNullable(records.get(cluster)));
    if (lands) {
      fences += isFence(next.mark) ? 1 : 0;
      position = next.mark.at();
      records.put(cluster, next);
    }
    return lands;
  }

  private void travel(SimProcess process) {
    process.sleep(chance.millis(1, slowestMillis).dividedBy(2));
    if (cutOff.contains(process.host()) || chance.percent(failPercent)) {
      throw silence();
    }
  }

  private static PermacodeException silence() {
    return PermacodeException.unavailable("The witness doesn't answer.");
  }
}
