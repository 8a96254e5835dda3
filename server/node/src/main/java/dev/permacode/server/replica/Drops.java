package dev.permacode.server.replica;

import dev.permacode.core.env.Deadline;
import dev.permacode.core.protocol.Dropped;
import dev.permacode.core.protocol.Progress;
import dev.permacode.core.protocol.Reply.Sighting;
import dev.permacode.core.protocol.Topology;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Deletes the files of dictionaries that the catalog lists as dropped (R8). */
final class Drops {
  /** A merge or a repair that was under way may yet leave a file. */
  private static final Duration LOOK_AGAIN = Duration.ofSeconds(30);

  private final Machine machine;
  private final Deadline nextLook;
  private List<Dropped> cleared = List.of();

  Drops(Machine machine) {
    this.machine = machine;
    this.nextLook = new Deadline(machine.scheduler(), LOOK_AGAIN);
  }

  /** Their replicas must be closed. */
  void clear(Topology topology, List<Progress> others) {
    // Until some dictionary takes loads again, the newest catalog can still be put back.
    boolean isFinal = others.stream().anyMatch(Progress::takesLoads);
    List<Dropped> due =
        topology.dropped().stream()
            .filter(it -> isFinal || !it.wasStopped() || isRestoredWhole(it, topology, others))
            .toList();
    if (due.isEmpty() || (due.equals(cleared) && !nextLook.passed())) {
      return;
    }
    List<Sighting> seen = machine.seenVersions().evidence();
    Collection<String> files = machine.disk().list();
    for (Dropped each : due) {
      long id = each.dictionary();
      if (seen.stream().allMatch(it -> it.dictionary() != id || each.covers(id, it.head()))) {
        filesOf(each, files).forEach(machine.disk()::delete);
        machine.seenVersions().forgetAllOf(id);
      }
    }
    cleared = due;
    nextLook.restart();
  }

  /**
   * A restore that has all of its codes leaves nothing to be saved, and may never take loads. One
   * that is stopped doesn't count, since it may be put aside along with the drop.
   */
  private static boolean isRestoredWhole(Dropped dropped, Topology topology, List<Progress> all) {
    return topology.layouts().stream()
        .filter(it -> it.spec().origin() == dropped.origin())
        .flatMap(copy -> all.stream().filter(it -> it.dictionary() == copy.spec().id()))
        .filter(it -> !it.mayLackHistory())
        .anyMatch(it -> !it.isRestoring() && it.head().size() >= dropped.highestCode());
  }

  /** Why an erasure from a restored dictionary can't be done here yet. */
  static Optional<String> keptOriginalOf(Machine machine, long restored) {
    Topology topology = machine.membership().topology();
    long origin = topology.layout(restored).spec().origin();
    return topology.dropped().stream()
        .filter(it -> it.origin() == origin)
        .flatMap(it -> filesOf(it, machine.disk().list()))
        .findAny()
        .map(
            _ ->
                "It has the files of the dropped dictionary that this one was restored from. Those of a stopped one stay until this one has all of its codes, or some dictionary takes loads. So let this one catch up, or resume it.");
  }

  private static Stream<String> filesOf(Dropped dropped, Collection<String> files) {
    String prefix = "%016x".formatted(dropped.dictionary());
    return files.stream().filter(name -> name.startsWith(prefix));
  }
}
