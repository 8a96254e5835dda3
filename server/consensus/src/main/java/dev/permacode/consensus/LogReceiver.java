package dev.permacode.consensus;

import dev.permacode.core.PermacodeException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;

/** Raft's rules for taking a leader's entries and snapshots. Call it in the voter's monitor. */
final class LogReceiver {
  private static final System.Logger LOG = System.getLogger(LogReceiver.class.getName());

  /** Ample for a leader that has slept through a restore to find that no majority counts. */
  private static final Duration TO_RESIGN = Duration.ofSeconds(5);

  private final Voter voter;
  private final Log log;
  private long overruledInTerm;
  private long overruledAtNanos;

  LogReceiver(Voter voter, Log log) {
    this.voter = voter;
    this.log = log;
  }

  Reply.Ack append(Peer from, Request.Append append) {
    long index = append.previous().index();
    if (!voter.follow(from, append.term()) || index > log.lastIndex()) {
      return voter.ack(false, log.lastIndex());
    } else if (!log.holds(append.previous())) {
      // Before its start it has no entries to compare, but terms never fall along a log.
      if (index >= log.start().index() || append.previous().term() > log.start().term()) {
        requireUncommitted(index);
      }
      return voter.ack(false, log.commit());
    }
    index = takeEntries(index, append.entries());
    voter.commitThrough(Math.min(append.commit(), index));
    return voter.ack(true, index);
  }

  /** They follow an entry that it holds. Returns the index of the last. */
  long takeEntries(long after, List<Entry> entries) {
    long index = after;
    for (Entry entry : entries) {
      if (!log.holds(new Position(entry.term(), ++index))) {
        requireUncommitted(index);
        log.cutAfter(index - 1);
        log.append(entry);
      }
    }
    voter.gate().reached(log.last());
    return index;
  }

  /** Whether it has no need of a leader's snapshot that ends here. */
  boolean covers(Position committed) {
    return committed.index() < log.start().index() || log.holds(committed);
  }

  void install(Snapshot snapshot, List<Position> itsTerms) {
    if (!covers(snapshot.at())) {
      boolean hasOwn = new Terms(itsTerms, snapshot.at()).mayHold(voter.committed());
      requireUncommitted(hasOwn ? snapshot.at().index() : log.commit());
      log.restartFrom(snapshot, itsTerms);
      voter.change(() -> voter.gate().reached(log.last()));
    }
  }

  /** Only a cluster that has lost history can overrule a committed entry. */
  private void requireUncommitted(long index) {
    if (index > log.commit()) {
      return;
    }
    boolean mayYetResign =
        overruledInTerm != log.term()
            || voter.scheduler.since(overruledAtNanos).compareTo(TO_RESIGN) <= 0;
    if (overruledInTerm != log.term()) {
      overruledInTerm = log.term();
      overruledAtNanos = voter.scheduler.nanoTime();
    } else if (!mayYetResign
        && Register.fencesBefore(log.term()) > Register.fencesBefore(log.last().term())) {
      // A fence may have left its tail behind, which its gate will find out.
      voter.startOver();
    } else if (!mayYetResign) {
      LOG.log(Level.ERROR, "The leader overrules entry " + index + ", which was committed.");
      voter.stop(
          "This catalog voter stopped, because it holds committed changes that the leader lacks."
              + " Its catalog folder may have their only copy: move that away, and restart it.");
    }
    throw PermacodeException.unavailable("has another history");
  }
}
