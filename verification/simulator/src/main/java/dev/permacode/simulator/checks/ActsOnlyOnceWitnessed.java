package dev.permacode.simulator.checks;

import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.LoadState;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.protocol.StagingId;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Ledger;
import dev.permacode.simulator.cluster.LogTap;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.storage.StoredFile;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A fence can lose whatever the witness lacks. So no writer is told of an abort, no node of its id,
 * and no file is deleted, on account of an entry before the witness has that.
 */
final class ActsOnlyOnceWitnessed extends Check {
  private static final Duration TO_READ_BACK = Duration.ofMillis(100);

  private final Set<StagingId> stagings = new LinkedHashSet<>();

  /** Also those whose outcome the witness has. */
  private final Set<StagingId> everStaged = new LinkedHashSet<>();

  /** A writer that fails deletes both names. Its file may be whole, but nothing rests on it. */
  private final Set<String> deletedUnfinished = new HashSet<>();

  /** A repair that ends after its shard has left has never counted, and its file may go. */
  private final Map<String, Layout> layoutOnceReadBack = new HashMap<>();

  private final Set<String> beingReadBack = new HashSet<>();
  private final Map<String, Long> repairedAtNanos = new HashMap<>();

  /** A slow disk may finish a repair's file long after its last strings were fetched. */
  private final Set<String> begunByRepairs = new HashSet<>();

  /** By the thread that has renamed the file, and has yet to sync its folder. */
  private final Map<Object, String> namesToSync = new HashMap<>();

  private final Map<String, Layout> layoutOnceNamed = new HashMap<>();

  ActsOnlyOnceWitnessed(Cluster cluster, Ledger ledger) {
    super(cluster, ledger);
  }

  private LogTap.Witnessed witnessed() {
    return cluster.log.witnessed();
  }

  private boolean isClosedUnwitnessed(long attempt) {
    return !witnessed().hasClosed(attempt)
        && attempt <= cluster.truth.catalog().lastAttempt()
        && !cluster.truth.catalog().isOpen(attempt);
  }

  @Override
  public void request(SimProcess from, SimProcess to, Request<?> request) {
    if (request instanceof NodeRequest.Stage stage && is(stage.dictionary())) {
      StagingId staging = StagingId.of(stage.attempt(), stage.runs());
      stagings.add(staging);
      everStaged.add(staging);
    } else if (request instanceof NodeRequest.Salvage salvage && is(salvage.dictionary())) {
      repairedAtNanos.put(from.name(), cluster.world.nanos());
    } else if (request instanceof NodeRequest.Copy copy && is(copy.dictionary())) {
      everStaged.add(copy.staging());
    }
  }

  @Override
  public void reply(SimProcess from, SimProcess to, Request<?> request, Reply reply) {
    if (cluster.truth.isFrozen()) {
      return;
    } else if (request instanceof CatalogRequest.Join join
        && reply instanceof Reply.Joined joined) {
      require(
          join.node() >= 0 || joined.node() < witnessed().topology().members().size(),
          () -> to.name() + " is given an id that the witness lacks");
    } else if (request instanceof CatalogRequest.Report report
        && reply instanceof LoadState.Stopped) {
      require(
          !isClosedUnwitnessed(report.writer().attempt()),
          () -> to.name() + " is told of an abort that the witness lacks");
    }
  }

  @Override
  public void disk(SimProcess process, String operation, String file) {
    if (operation.equals("delete") && file.endsWith(StoredFile.UNFINISHED)) {
      deletedUnfinished.add(
          process.name() + file.substring(0, file.length() - StoredFile.UNFINISHED.length()));
    }
    if (operation.equals("create")
        && file.endsWith(StoredFile.UNFINISHED)
        && isRepairing(process)) {
      begunByRepairs.add(process.name() + file);
    }
    if (operation.equals("sync") && file.endsWith("directory")) {
      noteSyncOfNames(process);
    }
    if (operation.equals("rename") && file.contains(StoredFile.SUFFIX)) {
      String name =
          process.name() + file.substring(0, file.indexOf(StoredFile.SUFFIX)) + StoredFile.SUFFIX;
      namesToSync.put(process.thread(), name);
      if (isRepairing(process)) {
        beingReadBack.add(name);
        cluster.world.after(
            TO_READ_BACK,
            () -> {
              beingReadBack.remove(name);
              noteLayoutFor(name);
            });
      } else if (begunByRepairs.contains(name + StoredFile.UNFINISHED)) {
        noteLayoutFor(name);
      }
    }
    if (!exists()
        || cluster.truth.isFrozen()
        || !operation.equals("delete")
        || !file.endsWith(StoredFile.SUFFIX)) {
      return;
    }
    stagings.removeIf(it -> witnessed().hasClosed(it.attempt()));
    List<StagingId> unsettled =
        stagings.stream().filter(it -> isClosedUnwitnessed(it.attempt()) && isAborted(it)).toList();
    Optional<Layout> placed =
        witnessed().topology().layouts().stream()
            .filter(it -> is(it.spec().id()) && it.epoch() != layout().epoch())
            .findAny();
    if (unsettled.isEmpty() && placed.isEmpty()) {
      return;
    }
    Drive.Image with = cluster.host(process.name()).orElseThrow().drive().durableImage();
    Drive.Image without = new Drive.Image(new TreeMap<>(with.files()));
    without.files().remove(file);
    Autopsy before = examine(with);
    Autopsy after = examine(without);
    if (cluster.harmed.contains(before.member())
        || deletedUnfinished.contains(process.name() + file)) {
      return;
    }
    for (StagingId staging : unsettled) {
      // What was staged for a shard that has left by a witnessed move is of no use to any outcome.
      require(
          Stream.concat(Stream.of(layout()), placed.stream())
              .flatMapToInt(it -> Arrays.stream(it.shardsOf(before.member())))
              .filter(it -> !isLateSegment(process, file, it, before, after))
              .allMatch(it -> !before.hasStaged(staging, it) || after.hasStaged(staging, it)),
          () -> process.name() + " deletes " + file + " before the witness has its load's abort");
    }
    int version = (int) cluster.witness.newestVersion(layout().spec().id());
    for (int shard : placed.map(it -> it.shardsOf(before.member())).orElse(new int[0])) {
      require(
          Optional.ofNullable(layoutOnceReadBack.get(process.name() + file))
                  .filter(it -> !it.holds(before.member(), shard))
                  .isPresent()
              || beingReadBack.contains(process.name() + file)
              || layout().holds(before.member(), shard)
              || after.holds(shard, version)
              || !before.holds(shard, version)
              || isLateSegment(process, file, shard, before, after),
          () ->
              process.name()
                  + " deletes "
                  + file
                  + " before the witness has the move of shard "
                  + shard);
    }
  }

  /** A segment, built or copied, whose name was synced after its shard left has never counted. */
  private boolean isLateSegment(
      SimProcess node, String file, int shard, Autopsy before, Autopsy after) {
    Layout then = layoutOnceNamed.get(node.name() + file);
    return then != null
        && !then.holds(before.member(), shard)
        && !layout().holds(before.member(), shard)
        && everStaged.stream()
            .anyMatch(it -> before.hasStaged(it, shard) && !after.hasStaged(it, shard));
  }

  private void noteSyncOfNames(SimProcess node) {
    String name = namesToSync.remove(node.thread());
    if (name != null && exists()) {
      layoutOnceNamed.put(name, layout());
    }
  }

  private boolean isRepairing(SimProcess node) {
    Long last = repairedAtNanos.get(node.name());
    return last != null && cluster.world.nanos() - last < TO_READ_BACK.toNanos();
  }

  private void noteLayoutFor(String file) {
    if (exists()) {
      layoutOnceReadBack.put(file, layout());
    }
  }

  private boolean isAborted(StagingId staging) {
    return ledger.changes.stream().noneMatch(it -> it.staging().attempt() == staging.attempt());
  }
}
