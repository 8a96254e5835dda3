package dev.permacode.simulator.checks;

import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.LoadState;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.protocol.Routing;
import dev.permacode.core.protocol.Tree;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.records.Command;
import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Coverage;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Ledger;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.world.SimProcess;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Recognises the {@link Case}s that show in messages, commands and disk operations. */
final class CaseSpotter implements Observer {
  private static final class Attempt {
    final Set<SimProcess> coordinators = new HashSet<>();
    final Set<SimProcess> partlyStaged = new HashSet<>();
    final Set<Long> rebasedOn = new HashSet<>();
    long lowestBase = Long.MAX_VALUE;
    long firstPaceNanos = -1;
    boolean struckByAWriter;
    boolean staged;
    boolean committed;
  }

  private final Cluster cluster;
  private final Coverage coverage;
  private final Map<Long, Attempt> attempts = new HashMap<>();
  private final Set<Long> hashes = new HashSet<>();
  private final Set<String> behind = new HashSet<>();
  private final Set<String> repairers = new HashSet<>();
  private final Map<Long, String> relays = new HashMap<>();
  private boolean justCommitted;

  CaseSpotter(Cluster cluster) {
    this.cluster = cluster;
    this.coverage = cluster.coverage;
  }

  private Attempt attempt(long id) {
    return attempts.computeIfAbsent(id, _ -> new Attempt());
  }

  private boolean leads(SimProcess process) {
    return cluster.leader().map(Host::process).filter(process::equals).isPresent();
  }

  @Override
  public void request(SimProcess from, SimProcess to, Request<?> request) {
    switch (request) {
      case NodeRequest.Offer offer -> {
        Attempt attempt = attempt(offer.attempt());
        attempt.lowestBase = Math.min(attempt.lowestBase, offer.base().version());
        coverage.reachIf(
            offer.pieces().stream().anyMatch(p -> p.number() > 0), Case.R12_SEVERAL_WAVES);
      }
      case NodeRequest.Stage stage -> {
        coordinatesOrRelays(from, attempt(stage.attempt()));
        coverage.reachIf(stage.strikes().nodes().length > 0, Case.SLOW_OR_DEAD_SERVER_STRUCK);
      }
      case NodeRequest.Rebase rebase ->
          coordinatesOrRelays(from, attempt(rebase.staging().attempt()));
      case NodeRequest.TellPace asked when attempt(asked.attempt()).firstPaceNanos < 0 ->
          attempt(asked.attempt()).firstPaceNanos = cluster.world.nanos();
      case CatalogRequest.Report report ->
          attempt(report.writer().attempt()).struckByAWriter |= report.strikes().nodes().length > 0;
      case NodeRequest.DropOffers drop -> {
        Attempt attempt = attempt(drop.attempt());
        // No other rule of the leader's acts so soon.
        coverage.reachIf(
            attempt.firstPaceNanos >= 0
                && !attempt.struckByAWriter
                && cluster.world.nanos() - attempt.firstPaceNanos
                    < Routing.pauseAllowed(3).toNanos(),
            Case.WORK_MOVED_EARLY);
      }
      case NodeRequest.Distribute order -> distributes(from, to, order);
      case NodeRequest.Merged merged ->
          coverage.reachIf(merged.requests().size() > 1, Case.PIECES_MERGED_BY_A_RELAY);
      case CatalogRequest.Reports batch ->
          coverage.reachIf(
              batch.reports().stream().map(r -> r.writer().part()).distinct().count() > 1,
              Case.REPORTS_MERGED_BY_A_RELAY);
      case NodeRequest.Copy copy -> {
        Attempt attempt = attempt(copy.staging().attempt());
        coverage.reachIf(
            attempt.committed && attempt.partlyStaged.contains(from),
            Case.SPARE_COPY_BEGUN_AFTER_THE_COMMIT);
      }
      case NodeRequest.Salvage _ -> repairers.add(from.name());
      case NodeRequest.Encode _ -> {
        coverage.reachIf(from.name().startsWith("writer"), Case.R5_WRITER_ENCODES_BY_STRING);
        coverage.reachIf(
            cluster.truth.catalog().attempts().stream().anyMatch(open -> attempt(open.id()).staged),
            Case.R2_CODES_ASKED_FOR_WHILE_A_LOAD_IS_STAGED);
      }
      default -> {}
    }
  }

  private void distributes(SimProcess coordinator, SimProcess relay, NodeRequest.Distribute order) {
    if (order.request() instanceof NodeRequest.Stage stage) {
      coordinates(coordinator, attempt(stage.attempt()));
      String first = relays.putIfAbsent(order.addressees().getFirst().question(), relay.name());
      coverage.reachIf(
          first != null && !first.equals(relay.name()), Case.RELAY_REPLACED_IN_MID_ROUND);
    }
  }

  private void coordinatesOrRelays(SimProcess sender, Attempt attempt) {
    if (cluster.settings.fanOut() == Tree.FAN_OUT) {
      coordinates(sender, attempt);
    }
  }

  private void coordinates(SimProcess coordinator, Attempt attempt) {
    attempt.coordinators.add(coordinator);
    coverage.reachIf(
        attempt.committed && coordinator.isAlive() && !leads(coordinator),
        Case.R1_REPLACED_COORDINATOR_ACTS_AFTER_THE_COMMIT);
  }

  @Override
  public void reply(SimProcess from, SimProcess to, Request<?> request, Reply reply) {
    switch (reply) {
      case Reply.Failure failure -> failed(request, failure);
      case Reply.Health health when health.behind().isEmpty() -> behind.remove(from.name());
      case Reply.Health _ -> behind.add(from.name());
      case Reply.Staged staged when request instanceof NodeRequest.Stage stage -> {
        attempt(stage.attempt()).staged |= staged.durable().length > 0;
        if (!staged.complete()
            && staged.durable().length > 0
            && stage.strikes().nodes().length == 0) {
          attempt(stage.attempt()).partlyStaged.add(from);
        }
        coverage.reachIf(staged.trouble().contains("lost some"), Case.R5_PIECE_LOST);
        coverage.reachIf(staged.trouble().contains("is full"), Case.DISK_FULL);
      }
      case Reply.Rebased rebased when request instanceof NodeRequest.Rebase rebase -> {
        if (!rebased.shards().isEmpty()) {
          attempt(rebase.staging().attempt()).rebasedOn.add(rebase.parent().version());
        }
      }
      case Reply.Gathered gathered when request instanceof NodeRequest.Distribute order -> {
        long reached = gathered.answers().stream().filter(a -> a.reply().length > 0).count();
        coverage.reachIf(reached < gathered.answers().size(), Case.RELAY_CANNOT_REACH_A_NODE);
        coverage.reachIf(
            reached > 1 && order.request() instanceof NodeRequest.Rebase,
            Case.R7_ACKNOWLEDGEMENTS_GATHERED_BY_A_RELAY);
      }
      case Reply.Blocks blocks when request instanceof NodeRequest.Salvage -> {
        boolean supplied = PackedBlock.unpack(blocks.blocks().getFirst()).count() > 0;
        coverage.reachIf(supplied, Case.R9_REPAIR);
        coverage.reachIf(
            supplied && behind.contains(from.name()), Case.R9_REPAIR_FROM_AN_INCOMPLETE_HOLDER);
      }
      case LoadState.Committed _ ->
          coverage.reachIf(request instanceof CatalogRequest.Begin, Case.RETRY_OF_A_COMMITTED_LOAD);
      default -> {}
    }
  }

  private void failed(Request<?> request, Reply.Failure failure) {
    coverage.reachIf(failure.message().contains("finds another node"), Case.R10_LATE_JOIN_REFUSED);
    coverage.reachIf(failure.kind() == Kind.DAMAGED, Case.R4_DAMAGE_FOUND);
    coverage.reachIf(
        failure.message().contains("still catching up"), Case.R4_STALE_REPLICA_REFUSES);
    coverage.reachIf(failure.kind() == Kind.WRONG_NODE, Case.R10_REQUEST_REACHES_THE_WRONG_NODE);
    // Only a voter that took itself for the leader fails this request; others point elsewhere.
    coverage.reachIf(
        request instanceof CatalogRequest.Latest, Case.R11_REPLACED_LEADER_ASKED_FOR_THE_LATEST);
  }

  @Override
  public void committed(Ledger.Entry entry) {
    Attempt attempt = attempt(entry.commit().attempt());
    attempt.committed = true;
    justCommitted = true;
    if (!cluster.ledger.endsWith(entry)) {
      return;
    }
    long parent = entry.commit().parent().version();
    boolean overlapped =
        attempt.lowestBase < parent
            && entry.inputs().stream()
                .flatMap(input -> input.rows().stream())
                .anyMatch(
                    row ->
                        cluster.ledger.code(row, parent)
                            != cluster.ledger.code(row, attempt.lowestBase));
    coverage.reachIf(overlapped, Case.RIVALS_OFFER_THE_SAME_NEW_STRING);
    coverage.reachIf(
        overlapped && attempt.coordinators.size() > 1, Case.R6_REPLACEMENT_COORDINATOR_REBASES);
    coverage.reachIf(overlapped && attempt.rebasedOn.size() > 1, Case.R7_REBASE_LOST_TO_A_RIVAL);
    coverage.reachIf(
        attempt.staged && attempt.coordinators.stream().anyMatch(each -> !each.isAlive()),
        Case.COORDINATOR_DIES_AFTER_SOME_SHARDS_WROTE);
    coverage.reachIf(!cluster.truth.layout().moves().isEmpty(), Case.R9_COMMIT_DURING_A_MOVE);
    coverage.reachIf(cluster.log.restores() > 0, Case.RESTART_FROM_A_CATALOG_SNAPSHOT);
    for (String value : entry.added()) {
      coverage.reachIf(!hashes.add(cluster.ledger.hash(value)), Case.R3_HASH_COLLISION);
    }
  }

  @Override
  public void logged(Command command) {
    switch (command) {
      case Command.Commit _ -> coverage.reachIf(!justCommitted, Case.R1_COMMIT_REFUSED);
      case Command.Abort(long id) ->
          coverage.reachIf(attempt(id).staged, Case.R8_STAGED_ATTEMPT_ABORTED);
      case Command.Drain(int node) ->
          coverage.reachIf(
              cluster.truth.layout().moves().stream().anyMatch(move -> move.to() == node),
              Case.NODE_DRAINED_WHILE_IT_COPIES);
      case Command.Place _ -> {
        coverage.reachIf(cluster.truth.layout().epoch() > 1, Case.R9_HOLDERS_CHANGED);
        coverage.reachIf(
            cluster.truth.catalog().topology().layouts().stream()
                    .filter(it -> !it.moves().isEmpty())
                    .count()
                > 1,
            Case.DICTIONARIES_MOVE_TOGETHER);
      }
      default -> {}
    }
    justCommitted = false;
  }

  @Override
  public void disk(SimProcess process, String operation, String file) {
    if (operation.equals("create") && file.startsWith("permacode-spool")) {
      boolean isNode = cluster.host(process.name()).isPresent();
      coverage.reach(isNode ? Case.R12_NODE_SPILLS : Case.R12_WRITER_SPILLS);
    } else if (operation.equals("delete")
        && file.endsWith(".pack")
        && cluster.harmed.isEmpty()
        && !repairers.contains(process.name())) {
      cluster.host(process.name()).ifPresent(this::spotMerges);
    }
  }

  /** A node that never repaired has no other way to come by a merged slab. */
  private void spotMerges(Host host) {
    boolean allAreFull = cluster.settings.mergePolicy().fullBytes() == 0;
    if (!coverage.reached().contains(allAreFull ? Case.R8_FULL_FILES_MERGED : Case.R8_COMPACTION)) {
      Autopsy disk = new Autopsy(cluster.truth, cluster.ledger, host.drive().durableImage());
      coverage.reachIf(disk.hasMerged(), Case.R8_COMPACTION);
      coverage.reachIf(allAreFull && disk.hasJoinedVersions(), Case.R8_FULL_FILES_MERGED);
    }
  }
}
