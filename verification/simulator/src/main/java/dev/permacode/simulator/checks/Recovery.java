package dev.permacode.simulator.checks;

import dev.permacode.core.protocol.Change;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Member;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.protocol.StagingId;
import dev.permacode.server.catalog.LostHistory;
import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Ledger;
import dev.permacode.simulator.world.SimProcess;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** Once the faults end, every load finishes and the cluster makes itself whole, unaided. */
public final class Recovery extends Check {
  private static final Duration LIMIT = Duration.ofMinutes(2);
  private static final Duration LOOK_AGAIN = Duration.ofMillis(500);

  private final Set<StagingId> uncommitted = new HashSet<>();
  private final AllIsWell allIsWell;

  Recovery(Cluster cluster, AllIsWell allIsWell) {
    super(cluster);
    this.allIsWell = allIsWell;
  }

  @Override
  public void request(SimProcess from, SimProcess to, Request<?> request) {
    if (request instanceof NodeRequest.Stage stage) {
      uncommitted.add(StagingId.of(stage.attempt(), stage.runs()));
    }
  }

  @Override
  public void reply(SimProcess from, SimProcess to, Request<?> request, Reply reply) {
    if (reply instanceof Reply.Failure failure && !cluster.truth.isFrozen()) {
      boolean alarming =
          switch (failure.kind()) {
            case INTERNAL, TOO_NEW, TOO_OLD -> true;
            case HALTED ->
                !cluster.truth.explains(to, failure.message()) && !tellsOfARestore(failure);
            case INVALID -> request instanceof NodeRequest;
            default -> false;
          };
      require(!alarming, () -> from.name() + " answered " + failure);
    }
  }

  /** Only one that is still unfinished, so a node that answers from stale knowledge is caught. */
  private boolean tellsOfARestore(Reply.Failure refusal) {
    return cluster.truth.catalog().topology().layouts().stream()
        .map(Layout::spec)
        .filter(spec -> cluster.truth.catalog().state(spec.id()).isRestoring())
        .anyMatch(spec -> refusal.message().equals(LostHistory.unfinishedRestore(spec.name())));
  }

  /** Runs the world until nothing is named as unfinished. */
  public void await(Supplier<List<String>> unfinished) {
    long deadline = cluster.world.nanos() + LIMIT.toNanos();
    for (List<String> left = unfinished.get(); !left.isEmpty(); left = unfinished.get()) {
      List<String> named = left;
      require(cluster.world.nanos() < deadline, () -> "two calm minutes left " + named);
      cluster.world.runFor(LOOK_AGAIN);
    }
  }

  /** The operator asks first: once the disks are whole, no word of verify's could be false. */
  public void awaitWholeness() {
    allIsWell.await();
    await(() -> cluster.truth.ledgers().stream().flatMap(it -> flaws(it).stream()).toList());
    cluster.harmed.clear();
    cluster.log.noteHealed();
    cluster.noteMoveOfAVoter(false);
    cluster.coverage.reachIf(cluster.witness.fences() > 0, Case.VOTER_FENCED_OFF);
  }

  /** Runs the world until every page of the host's replicas can be read from its device. */
  public void awaitRepairOf(Host host) {
    await(
        () -> {
          Autopsy disk = examine(host.drive().durableImage());
          return Arrays.stream(cluster.truth.layout().shardsOf(disk.member()))
              .filter(shard -> !disk.readsAllOf(shard, ledger.latest()))
              .mapToObj(shard -> host.name() + " with damage in shard " + shard)
              .toList();
        });
  }

  public void awaitNoAbortedLoadOn(Host host) {
    await(
        () ->
            hasAbortedLoad(examine(host.drive().durableImage()))
                ? List.of(host.name() + " with an aborted load among " + host.drive().names())
                : List.of());
  }

  private boolean hasAbortedLoad(Autopsy disk) {
    cluster.truth.ledgers().stream()
        .flatMap(it -> it.changes.stream())
        .map(Change::staging)
        .forEach(uncommitted::remove);
    return uncommitted.stream().anyMatch(disk::hasStaged);
  }

  /** A voter may keep one nameless file, for version records. */
  public void awaitFreedSpace() {
    await(
        () ->
            cluster.hosts().stream()
                .filter(host -> host.drive().deletedButOpen() > (host.isVoter() ? 1 : 0))
                .map(
                    host ->
                        host.name()
                            + " with "
                            + host.drive().deletedButOpen()
                            + " deleted files open")
                .toList());
  }

  /** What the catalog and the disks themselves show to be unfinished. */
  private List<String> flaws(Ledger of) {
    Layout layout = cluster.truth.layout(of);
    if (!cluster.truth.catalog().attempts().isEmpty() || !layout.moves().isEmpty()) {
      return List.of(cluster.truth.catalog().attempts() + " open and " + layout.moves());
    }
    for (int holder : layout.nodes()) {
      Member member = cluster.truth.catalog().topology().member(holder);
      if (member.draining() || cluster.host(member.address().host()).isEmpty()) {
        return List.of("replicas on the departed " + member);
      }
    }
    return cluster.hosts().stream().flatMap(host -> flaw(host, of).stream()).toList();
  }

  private Optional<String> flaw(Host host, Ledger of) {
    Layout layout = cluster.truth.layout(of);
    Autopsy disk = new Autopsy(cluster.truth, of, host.drive().durableImage());
    int[] shards = layout.shardsOf(disk.member());
    if (cluster.memberAt(host).filter(member -> member.id() == disk.member()).isEmpty()) {
      return Optional.of(host.name() + " outside the cluster");
    }
    for (int shard : shards) {
      if (!disk.holdsAllOf(shard)) {
        return Optional.of(host.name() + " without all of shard " + shard);
      }
    }
    Optional<String> kept = erasedValueOn(host, of);
    if (kept.isPresent()) {
      return Optional.of(host.name() + " with the erased value " + kept.get());
    }
    boolean litter =
        hasAbortedLoad(disk)
            || host.drive().names().stream()
                .anyMatch(
                    name ->
                        name.endsWith(".tmp")
                            || (shards.length == 0
                                && name.startsWith(layout.spec().identity())
                                && name.endsWith(".pack")));
    return litter
        ? Optional.of(host.name() + " with needless files among " + host.drive().names())
        : Optional.empty();
  }

  /** Small blocks hold their strings as they are. A UUID is part of no other value. */
  private Optional<String> erasedValueOn(Host host, Ledger of) {
    String identity = cluster.truth.layout(of).spec().identity();
    List<String> uuids = of.erased().stream().filter(value -> value.length() == 36).toList();
    return host.drive().packs().stream()
        .filter(name -> !uuids.isEmpty() && name.startsWith(identity))
        .map(
            name ->
                new String(
                    host.drive().currentImage().files().getOrDefault(name, new byte[0]),
                    StandardCharsets.ISO_8859_1))
        .flatMap(text -> uuids.stream().filter(text::contains))
        .findFirst();
  }
}
