package dev.permacode.faults.clients;

import dev.permacode.client.Mark;
import dev.permacode.faults.check.Event.Input;
import dev.permacode.faults.check.Event.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/** One history of a dictionary under test, as all of its clients know it. */
public final class Subject {
  /** A mark, and where it came from. */
  record Marked(Mark mark, Stamp stamp) {}

  public final String name;
  final long firstCode;
  final Traffic traffic;
  final int history;
  private final AtomicLong newestSeen = new AtomicLong();

  /** Those of all its histories. */
  private final List<Marked> marks;

  private final RandomGenerator markChooser = new SplittableRandom(0);
  private volatile boolean abandoned;

  Subject(String name, long firstCode, Traffic traffic) {
    this(name, firstCode, traffic, 0, new ArrayList<>());
  }

  private Subject(String name, long firstCode, Traffic traffic, int history, List<Marked> marks) {
    this.name = name;
    this.firstCode = firstCode;
    this.traffic = traffic;
    this.history = history;
    this.marks = marks;
  }

  /** The history that goes on from this version. */
  Subject restoredTo(long version) {
    Subject next = new Subject(name, firstCode, traffic, history + 1, marks);
    next.saw(version);
    abandoned = true;
    return next;
  }

  boolean isAbandoned() {
    return abandoned;
  }

  /** A load of one part, under a new id. */
  public Input newLoad(int rows, RandomGenerator random) {
    return traffic.input(traffic.newLoadId(), 0, 1, rows, random);
  }

  void saw(long version) {
    newestSeen.accumulateAndGet(version, Math::max);
  }

  public long newestSeen() {
    return newestSeen.get();
  }

  Stamp stamp(long version, Object mark) {
    return new Stamp(history, version, mark.toString().replaceFirst(",.*", ""));
  }

  void keep(long version, Mark mark) {
    synchronized (marks) {
      marks.add(new Marked(mark, stamp(version, mark)));
    }
  }

  /** The mark of some load, in this history or another. */
  Optional<Marked> anyMark() {
    synchronized (marks) {
      return marks.isEmpty()
          ? Optional.empty()
          : Optional.of(marks.get(markChooser.nextInt(marks.size())));
    }
  }
}
