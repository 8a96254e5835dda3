package dev.permacode.pipeline.worker;

import dev.permacode.client.Permacode;
import dev.permacode.client.routing.ClientContext;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.ClusterStatus.WorkerStatus;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.pipeline.tasks.Coder;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's workers, as a command uses them.
 *
 * @param listed may still be on its way while the files are opened
 */
public record Workers(
    Parallel.Pending<List<WorkerStatus>> listed,
    Supplier<List<WorkerStatus>> listAgain,
    ClientContext client) {
  public static Workers of(Permacode client) {
    return new Workers(Parallel.start(client::workers), client::workers, client.context());
  }

  /** For a task whose PATHs and output are these. */
  public Coder.Maker sharing(List<Location> paths, @Nullable Location out) {
    return (work, means) ->
        new WorkersCoder(
            teamFor(Stream.concat(paths.stream(), Stream.ofNullable(out)).toList()), work, means);
  }

  public WorkersCarrier carrying(Location backup) throws IOException, InterruptedException {
    return new WorkersCarrier(
        teamFor(List.of(backup), WorkerStatus::backupRoots, "--backup-root"), backup);
  }

  /** Those workers take part whose roots hold all of these. */
  Team teamFor(List<Location> places) throws IOException, InterruptedException {
    return teamFor(places, WorkerStatus::roots, "--root, along with the job's other paths");
  }

  private Team teamFor(
      List<Location> places, Function<WorkerStatus, List<String>> rootsOf, String option)
      throws IOException, InterruptedException {
    List<WorkerStatus> able = new ArrayList<>(listed.get());
    if (able.isEmpty()) {
      throw PermacodeException.invalid(
          "The cluster has no workers. Start some with 'permacode worker --root DIR', or leave out --on-workers.");
    }
    List<String> reals = new ArrayList<>();
    for (Location place : places) {
      String real = place.real().toString();
      reals.add(real);
      able.removeIf(worker -> !Roots.contain(rootsOf.apply(worker), real));
      if (able.isEmpty()) {
        throw PermacodeException.invalid(
            "No worker has %s under a %s. 'permacode status' lists the roots."
                .formatted(place, option));
      }
    }
    // Or small jobs would all go to the same few.
    Collections.shuffle(able);
    Predicate<WorkerStatus> isAble =
        worker -> reals.stream().allMatch(real -> Roots.contain(rootsOf.apply(worker), real));
    return Team.ofAny(able, client, () -> listAgain.get().stream().filter(isAble).toList());
  }
}
