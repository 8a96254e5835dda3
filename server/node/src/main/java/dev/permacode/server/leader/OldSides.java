package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.protocol.Lease;
import dev.permacode.records.WitnessEntry.Reached;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.witness.OtherSides;
import dev.permacode.server.witness.TakeoverFiles;
import dev.permacode.server.witness.Witness;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Holds back an erasure's success while a process that this leader can't stop may still decode its
 * values. That is a cluster which the dictionary was taken over from, or a node that was {@link
 * LeftBehind}. Each must answer, or an operator must say that it has been stopped. A cluster
 * answers by an acknowledgement in the witness ({@link Standbys}), and its last lease is then
 * waited out.
 */
final class OldSides {
  /** Time for a cluster that runs to answer. */
  private static final Duration PATIENCE = Standbys.LONGEST_IDLE.plusSeconds(5);

  private static final Duration RESTORES_PATIENCE = Duration.ofSeconds(2);
  private static final Duration LOOK_AGAIN = Duration.ofSeconds(1);

  /** Well below the time after which a caller takes its request for lost. */
  private static final Duration LONGEST_SLEEP = Duration.ofMillis(1500);

  private static final String WAITING =
      "The values are erased here, and another cluster may decode them for a few seconds more.";

  /**
   * @param silent the records of the former owners that have not answered
   * @param mayHaveLeases whether any other copy may decode until its lease is over
   */
  private record Finding(List<OtherSides.Copy> silent, boolean mayHaveLeases) {}

  private final Office office;
  private final Catalog catalog;
  private final Witness witness;
  private final LeftBehind leftBehind;
  private final SharedWork<Deadline> answers;

  /** By dictionary, what an erasure now waits for. */
  private final Map<Long, String> doubts = new ConcurrentHashMap<>();

  OldSides(Office office, Witness witness, LeftBehind leftBehind) {
    this.office = office;
    this.catalog = office.catalog;
    this.witness = witness;
    this.leftBehind = leftBehind;
    this.answers = new SharedWork<>(office.scheduler);
  }

  /**
   * Returns once no process decodes what the dictionary's last erasure has, whose list the witness
   * must have. This cluster's own leases are ended meanwhile, whatever the outcome.
   */
  void awaitErasure(long dictionary, Runnable endOwnLeases) {
    Deadline leases;
    try {
      leases =
          answers.await(
              List.of(
                  dictionary,
                  catalog.lastErasureList(dictionary),
                  catalog.lineage(dictionary).resumptions().size()),
              () -> awaitAnswers(dictionary),
              PermacodeException.unavailable(doubts.getOrDefault(dictionary, WAITING)));
    } finally {
      endOwnLeases.run();
    }
    if (leases.left().compareTo(LONGEST_SLEEP) > 0) {
      office.scheduler.sleep(LONGEST_SLEEP);
      throw PermacodeException.unavailable(WAITING);
    }
    if (!leases.passed()) {
      office.scheduler.sleep(leases.left());
    }
  }

  /** Returns the time in which the last of their leases ends. */
  private Deadline awaitAnswers(long dictionary) {
    Deadline patience = new Deadline(office.scheduler, PATIENCE);
    try {
      while (true) {
        List<String> nodes = leftBehind.call();
        Finding found = look(dictionary);
        if (nodes.isEmpty() && found.silent().isEmpty()) {
          return new Deadline(
              office.scheduler, found.mayHaveLeases() ? Lease.LONGEST : leftBehind.leaseLeft());
        }
        String doubt = doubtAbout(nodes, found.silent());
        if (patience.passed() || !office.isHeld()) {
          throw new PermacodeException(
              office.isHeld() ? Kind.OUTCOME_UNKNOWN : Kind.UNAVAILABLE, doubt);
        }
        doubts.put(dictionary, doubt);
        office.scheduler.sleep(LOOK_AGAIN);
      }
    } finally {
      doubts.remove(dictionary);
    }
  }

  private Finding look(long dictionary) {
    OtherSides sides = witness.otherSides(office.consensus.identity(), catalog.witness());
    Reached own =
        sides
            .recordOf(dictionary)
            .orElseThrow(
                () -> PermacodeException.unavailable("The witness lacks the dictionary's record."));
    // An original has had no former owner, unless it has taken the dictionary back.
    if (sides.unread().isPresent() && (own.origin() != dictionary || own.turn() > 0)) {
      throw PermacodeException.unavailable(
          "It is unknown whether another cluster still decodes the dictionary. "
              + sides.unread().get().getMessage());
    } else if (sides.copiesOf(own).isEmpty()) {
      return new Finding(List.of(), sides.unread().isPresent());
    }
    TakeoverFiles.Listing answered = witness.takeovers().list();
    return new Finding(
        sides.formerOwnersOf(own).stream()
            .filter(it -> !answered.isStopped(it.reached()))
            .filter(it -> !answered.hasAcknowledged(it.reached(), own))
            .toList(),
        sides.unread().isPresent()
            || !sides.copiesOf(own).stream().allMatch(it -> answered.isStopped(it.reached())));
  }

  private static String doubtAbout(List<String> nodes, List<OtherSides.Copy> clusters) {
    List<String> sides = new ArrayList<>();
    if (!clusters.isEmpty()) {
      sides.add(
          "The cluster that had this dictionary before (see %s in the witness) has not acknowledged the takeover. It does so if it runs this release, upgraded, and reaches the witness."
              .formatted(
                  StatusReport.names(clusters.stream().map(OtherSides.Copy::file).toList())));
    }
    if (!nodes.isEmpty()) {
      sides.add(
          "These nodes have not followed since the cluster gave up voters or its witness: %s. They do so once they run with this cluster's catalog and witness."
              .formatted(StatusReport.names(nodes)));
    }
    return "The values are erased here, but an old side may still decode them. %s Then run 'erase' again. Or make sure that the old side's processes are stopped for good, and add --old-side-stopped."
        .formatted(String.join(" ", sides));
  }

  /** Takes an operator's word for each old side that has not answered so far. */
  void noteStopped(long dictionary) {
    office.barrier();
    catalog.refuseIfClosed(dictionary);
    EraseRequests.refuseIfUnresumed(catalog, dictionary);
    look(dictionary).silent().forEach(it -> witness.takeovers().markStopped(it.reached()));
    leftBehind.forgetAll();
  }

  /** For a restore that has just become whole. An original that is lost never answers. */
  void awaitAcknowledgement(long dictionary) {
    Deadline patience = new Deadline(office.scheduler, RESTORES_PATIENCE);
    office.scheduler.await(
        office.scheduler.fork(
            () -> {
              while (!patience.passed() && !look(dictionary).silent().isEmpty()) {
                office.scheduler.sleep(LOOK_AGAIN.dividedBy(5));
              }
              return true;
            }),
        patience.left());
  }
}
