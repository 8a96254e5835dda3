package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.records.Command;
import dev.permacode.records.WitnessEntry.Reached;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.witness.OtherSides;
import dev.permacode.server.witness.TakeoverFiles;
import dev.permacode.server.witness.Witness;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;

/**
 * The original's side of a takeover. It notes in the catalog which dictionaries have a standby in
 * another cluster, so that they answer only by the witness, and then acknowledges each standby
 * there. {@link OldSides} is the other side, and verification/model/leases.pml checks both.
 */
final class Standbys {
  /** A cluster that runs, and reaches the witness, has looked for standbys within this time. */
  static final Duration LONGEST_IDLE = Duration.ofSeconds(30);

  private static final System.Logger LOG = System.getLogger(Standbys.class.getName());
  private static final Duration TICK = Duration.ofMillis(500);
  private static final Duration RETRY_AFTER = Duration.ofSeconds(2);

  private final Office office;
  private final Catalog catalog;
  private final Witness witness;

  Standbys(Office office, Witness witness) {
    this.office = office;
    this.catalog = office.catalog;
    this.witness = witness;
  }

  /** Runs for as long as the office is held. */
  void run() {
    while (office.isHeld()) {
      Deadline pause = new Deadline(office.scheduler, tend() ? LONGEST_IDLE : RETRY_AFTER);
      do {
        office.rest.await();
        office.scheduler.sleep(TICK);
      } while (office.isHeld() && !pause.passed() && !hasJustBackedUp());
    }
  }

  /** A restore may follow at once, and waits only briefly for its acknowledgement. */
  private boolean hasJustBackedUp() {
    long now = office.scheduler.now().toEpochMilli();
    return catalog.topology().layouts().stream()
        .mapToLong(it -> catalog.backedUpMillis(it.spec().id()))
        .anyMatch(time -> Math.abs(now - time) < LONGEST_IDLE.toMillis());
  }

  /** Returns whether nothing failed. */
  private boolean tend() {
    if (catalog.topology().level() < 7 || catalog.topology().layouts().isEmpty()) {
      return true;
    }
    try {
      acknowledge(witness.otherSides(office.consensus.identity(), catalog.witness()));
      return true;
    } catch (PermacodeException nextTime) {
      LOG.log(Level.DEBUG, nextTime.getMessage());
      return false;
    }
  }

  private void acknowledge(OtherSides sides) {
    Set<Long> noted = catalog.withStandbys();
    Set<Long> wanted = new TreeSet<>(sides.withStandbys());
    // Only a reading that has all records shows that a standby has gone.
    noted.stream()
        .filter(it -> sides.unread().isPresent() || sides.recordOf(it).isEmpty())
        .forEach(wanted::add);
    wanted.removeIf(it -> !catalog.has(it));
    if (!wanted.equals(noted)) {
      note(wanted);
    }
    if (wanted.isEmpty()) {
      return;
    }
    TakeoverFiles files = witness.takeovers();
    TakeoverFiles.Listing listing = files.list();
    for (Reached own : wanted.stream().flatMap(it -> sides.recordOf(it).stream()).toList()) {
      for (OtherSides.Copy standby : sides.standbysOf(own)) {
        if (!listing.hasAcknowledged(own, standby.reached())) {
          // Again, since a note from before this standby was made may be yet to take effect.
          note(wanted);
          files.acknowledge(own, standby.reached());
        }
      }
    }
  }

  private void note(Set<Long> dictionaries) {
    office.await(office.submitInThisTerm(new Command.NoteStandbys(ListGaps.toArray(dictionaries))));
  }
}
