package dev.permacode.simulator;

import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.world.DiskError;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Fails each of one node's disk operations in turn, in each way that it can fail. The node joins,
 * takes loads while it is one of a bare majority, merges, restarts, and is rebuilt from nothing.
 */
final class OperationSweep extends Sweep<OperationSweep.Failure> {
  private static final Map<String, List<DiskError>> ERRORS =
      Map.of(
          "create", List.of(DiskError.REFUSAL),
          "open", List.of(DiskError.REFUSAL),
          "write", List.of(DiskError.NO_ROOM),
          "sync", List.of(DiskError.HALF_DONE),
          "rename", List.of(DiskError.REFUSAL, DiskError.HALF_DONE),
          "delete", List.of(DiskError.REFUSAL));

  /** A run is the same as the survey up to here, so the number names one operation. */
  record Failure(int number, String operation, String file, DiskError error) {}

  OperationSweep(long seed) {
    super(seed);
  }

  @Override
  List<Failure> survey(Simulation run) {
    List<Failure> all = new ArrayList<>();
    tour(run, failure -> !all.add(failure));
    return all;
  }

  @Override
  void play(Simulation run, Failure chosen) {
    if (!tour(run, chosen::equals)) {
      throw new Violation("OperationSweep", "the run never came to " + chosen);
    }
  }

  /** Returns whether an operation failed. The rest of the tour is then cut short. */
  private static boolean tour(Simulation run, Predicate<Failure> happens) {
    Host host = run.cluster.hosts().get(0);
    Host other = run.cluster.hosts().get(1);
    Saboteur saboteur = new Saboteur(run, host, happens);
    run.cluster.observe(saboteur);
    run.workload.createDictionary();
    run.workload.loadWithin(Duration.ofSeconds(5));
    other.losePower();
    loadPastAMerge(run, () -> saboteur.struck);
    run.workload.loadWithin(Duration.ofSeconds(5));
    other.startIfDown();
    if (!saboteur.struck) {
      host.losePower();
      run.heal();
    }
    if (!saboteur.struck) {
      run.cluster.noteHarm(host);
      host.stopWith(Drive.Image.EMPTY);
    }
    run.heal();
    return saboteur.struck;
  }

  private static final class Saboteur implements Observer {
    private final Simulation run;
    private final Host host;
    private final Predicate<Failure> happens;
    private int operations;
    boolean struck;

    Saboteur(Simulation run, Host host, Predicate<Failure> happens) {
      this.run = run;
      this.host = host;
      this.happens = happens;
    }

    @Override
    public void disk(SimProcess process, String operation, String file) {
      if (!process.name().equals(host.name())) {
        return;
      }
      operations++;
      for (DiskError error : ERRORS.getOrDefault(operation, List.of())) {
        if (happens.test(new Failure(operations, operation, file, error))) {
          struck = true;
          host.drive().failNext(error);
          // A node that is starting gives up at an error.
          run.world.after(Duration.ofSeconds(1), host::startIfDown);
        }
      }
    }
  }
}
