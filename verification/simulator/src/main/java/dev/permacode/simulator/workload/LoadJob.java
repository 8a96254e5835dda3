package dev.permacode.simulator.workload;

import dev.permacode.client.Crew;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.LoadResult;
import dev.permacode.client.Permacode;
import dev.permacode.client.RowStream;
import dev.permacode.client.Ticket;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Ledger;
import dev.permacode.simulator.world.Chance;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One load, run as a batch scheduler would: a process for each part, run again under the same id
 * until it succeeds, sometimes twice at once, and not always with the same input.
 */
final class LoadJob {
  private final Workload workload;
  private final Cluster cluster;
  private final Chance chance;
  private final String id;
  private final Supplier<List<@Nullable String>> source;
  private final int parts;
  private final boolean inputChanges;
  private final boolean givesUp;
  private final BitSet settled = new BitSet();
  private boolean prepared;

  LoadJob(Workload workload, String id, Supplier<List<@Nullable String>> source) {
    this.source = source;
    this.workload = workload;
    this.cluster = workload.cluster;
    this.chance = cluster.chance;
    this.id = id;
    parts = chance.pickOf(1, 1, 1, 2, 3);
    inputChanges = chance.oneIn(3);
    givesUp = chance.oneIn(6);
  }

  String id() {
    return id;
  }

  boolean isFinished() {
    return settled.cardinality() == parts;
  }

  boolean wasPrepared() {
    return prepared;
  }

  void start() {
    for (int part = 0; part < parts; part++) {
      List<@Nullable String> rows = source.get();
      launch(chance.millis(1, 300), part, rows, true);
      if (chance.oneIn(5)) {
        launch(chance.millis(1, 3_000), part, again(rows), false);
      }
    }
  }

  private List<@Nullable String> again(List<@Nullable String> rows) {
    return inputChanges ? source.get() : rows;
  }

  private void launch(Duration delay, int part, List<@Nullable String> rows, boolean needed) {
    cluster.world.after(
        delay,
        () -> {
          SimProcess writer = cluster.newClient("writer");
          Ledger.Input input = new Ledger.Input(writer.name(), id, part, parts, rows);
          cluster.truth.give(input);
          cluster.world.log(
              writer.name(),
              () ->
                  "on %s runs part %d of %d of %s with %d rows"
                      .formatted(writer.host(), part, parts, id, rows.size()));
          writer.atDeath(
              () -> {
                if (needed && givesUp) {
                  settled.set(part);
                } else if (needed && !settled.get(part)) {
                  launch(chance.millis(1, 3_000), part, again(rows), true);
                }
              });
          writer.execute(
              () -> {
                if (write(writer, input)) {
                  settled.set(part);
                }
                writer.kill();
              });
        });
  }

  /** Returns whether the part needs no further run. */
  private boolean write(SimProcess writer, Ledger.Input input) {
    boolean saved = false;
    boolean wantCodes = !chance.oneIn(6);
    try (Permacode client = workload.connect(writer);
        Load load =
            client
                .dictionary(workload.ledger.dictionary)
                .begin(new LoadOptions(id, input.part(), parts, wantCodes))) {
      int cut = chance.below(input.rows().size() + 1);
      List<List<@Nullable String>> files =
          List.of(input.rows().subList(0, cut), input.rows().subList(cut, input.rows().size()));
      Dictionary dictionary = client.dictionary(workload.ledger.dictionary);
      Ticket ticket = load.ticket();
      FickleCrew crew =
          chance.oneIn(4)
              ? new FickleCrew(workload, writer, dictionary, files.get(1), ticket)
              : null;
      List<RowStream> streams = new ArrayList<>();
      files.subList(0, crew == null ? 2 : 1).forEach(_ -> streams.add(load.newStream()));
      writer.parallel(streams.size(), 2, i -> workload.feed(writer, streams.get(i), files.get(i)));
      if (Math.floorMod(id.hashCode() + input.part(), 4) == 0) {
        var _ = load.prepare(crew == null ? Crew.NONE : crew);
        prepared = true;
      }
      LoadResult result = load.commit(crew == null ? Crew.NONE : crew);
      saved = true;
      cluster.world.log(writer.name(), () -> "is told of version " + result.version());
      if (crew != null) {
        streams.add(crew.codes(load.ticket()));
      }
      workload.checks.loads().checkSaved(input, result);
      for (int i = 0; wantCodes && i < streams.size(); i++) {
        workload
            .checks
            .codes()
            .checkRows(writer, result.version(), files.get(i), Workload.drain(streams.get(i)));
      }
      return true;
    } catch (PermacodeException failure) {
      if (failure.kind() == Kind.MISSING) {
        workload.checks.loads().checkOutrun(input);
        cluster.coverage.reach(Case.R5_OTHER_RUN_HAS_DIFFERENT_INPUT);
        return true;
      }
      if (failure.kind() == Kind.HALTED
          && cluster.truth.isFrozen()
          && cluster.truth.isOfACommittedLoad(writer)) {
        // A second run that outlasts a restore.
        return true;
      }
      workload.tolerate(writer, failure);
      if (!saved && failure.kind() != Kind.OUTCOME_UNKNOWN) {
        workload.checks.loads().checkRefused(input);
      }
      return false;
    }
  }
}
