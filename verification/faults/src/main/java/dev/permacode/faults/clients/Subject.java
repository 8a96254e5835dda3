package dev.permacode.faults.clients;

import dev.permacode.faults.check.Event.Input;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/** A dictionary under test, as all of its clients know it. */
public final class Subject {
  public final String name;
  final long firstCode;
  final Traffic traffic;
  private final AtomicLong newestSeen = new AtomicLong();

  Subject(String name, long firstCode, long seed) {
    this.firstCode = firstCode;
    this.name = name;
    this.traffic = new Traffic(name + "-" + seed);
  }

  /** A load of one part, under a new id. */
  public Input newLoad(int rows, RandomGenerator random) {
    return traffic.input(traffic.newLoadId(), 0, 1, rows, random);
  }

  void saw(long version) {
    newestSeen.accumulateAndGet(version, Math::max);
  }

  long newestSeen() {
    return newestSeen.get();
  }
}
