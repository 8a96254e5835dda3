package dev.permacode.server.replica;

import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.Milestone;
import dev.permacode.records.MilestoneRecord;
import dev.permacode.storage.RecordFile;

/**
 * The newest {@link Milestone} that this node has seen. Only a leader that accounts for it can
 * replace it.
 */
final class MilestoneKeeper {
  private final RecordFile<MilestoneRecord> file;
  private volatile Milestone saved;
  private Milestone newest;

  /** That of the last leader that has accounted for it. */
  private long trustedTerm;

  MilestoneKeeper(Scheduler scheduler, Disk disk) {
    this.file = new RecordFile<>(scheduler, disk, "milestone", MilestoneRecord.class);
    this.saved = file.read().map(MilestoneRecord::toMilestone).orElse(Milestone.NONE);
    this.newest = saved;
  }

  RecordFile<?> file() {
    return file;
  }

  /** Returns whether that leader's catalog is as new as any that this node has seen. */
  synchronized boolean hear(Milestone.Verdict verdict) {
    if (verdict.current().isEmpty()) {
      return false;
    }
    Milestone current = verdict.current().get();
    Milestone.Entry own = newest.at();
    boolean sameLeader = own.term() == current.at().term();
    boolean isSpent = newest.equals(Milestone.NONE) || verdict.forgiven().contains(own);
    if (isSpent || sameLeader || verdict.held().contains(own)) {
      trustedTerm = current.at().term();
    } else if (trustedTerm != current.at().term()) {
      return false;
    }
    // An election alone changes nothing, so a folder from a history of mere elections stops
    // nothing.
    if (isSpent || (current.digest() != newest.digest() && current.at().index() > own.index())) {
      newest = current;
    }
    return true;
  }

  synchronized Milestone.Testimony testimony() {
    return new Milestone.Testimony(newest, newest.equals(saved));
  }

  /** For one thread at a time. */
  void save() {
    Milestone now = testimony().milestone();
    file.writeIfChanged(MilestoneRecord.of(now));
    saved = now;
  }
}
