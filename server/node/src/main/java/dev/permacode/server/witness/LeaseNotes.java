package dev.permacode.server.witness;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.Lease;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The witness's folder of leases. A process makes the empty file HOLDER-ID.lease before each
 * reading from which it takes leases, and a leader lists these after a change has reached the
 * witness. So either the reading shows the change, or the leader learns of its holder.
 */
public final class LeaseNotes {
  private static final Pattern NAME = Pattern.compile("[0-9a-f]{16}-[0-9a-f]{16}\\.lease");

  private final WitnessStore witness;
  private final WitnessStore folder;
  private final Scheduler scheduler;

  LeaseNotes(WitnessStore witness, Scheduler scheduler) {
    this.witness = witness;
    this.folder = witness.inside("leases");
    this.scheduler = scheduler;
  }

  /** The holder's leases must run from before this call. */
  public void add(long holder) {
    // A note must not make the folder of a witness that has gone, which would pass for a new one.
    if (!witness.exists()) {
      throw PermacodeException.unavailable("The witness " + witness + " is not there.");
    }
    String name = "%016x-%016x.lease".formatted(holder, scheduler.randomLong());
    try {
      folder.create(name, new byte[0]);
    } finally {
      deleteOnceOver(List.of(name));
    }
  }

  /** Of any cluster. It also clears away the notes of processes that have died. */
  public List<Long> holders() {
    List<String> names = folder.names().stream().filter(NAME.asMatchPredicate()).sorted().toList();
    if (!names.isEmpty()) {
      deleteOnceOver(names);
    }
    return names.stream().map(WitnessFiles::clusterOf).distinct().toList();
  }

  private void deleteOnceOver(List<String> names) {
    scheduler.execute(
        () -> {
          scheduler.sleep(Lease.LONGEST);
          try {
            names.forEach(folder::delete);
          } catch (PermacodeException aLeaderWill) {
            System.getLogger(LeaseNotes.class.getName()).log(Level.DEBUG, aLeaderWill.getMessage());
          }
        });
  }
}
