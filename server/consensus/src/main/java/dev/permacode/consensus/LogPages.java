package dev.permacode.consensus;

import dev.permacode.records.LogPage;
import dev.permacode.records.StoredAddress;
import dev.permacode.records.StoredPosition;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;

/** Turns a {@link Log} into the records that are stored, and back. */
final class LogPages {
  private LogPages() {}

  static LogPage first(Log.Unsaved state, long born) {
    return of(
        state, Optional.of(head(state.owner(), state.snapshot(), born)), state.first(), List.of());
  }

  static LogPage of(Log.Unsaved state, long first, List<Entry> entries) {
    return of(state, Optional.empty(), first, entries);
  }

  private static LogPage of(
      Log.Unsaved state, Optional<LogPage.Head> head, long first, List<Entry> entries) {
    return new LogPage(
        head,
        state.term(),
        state.votedFor(),
        state.commit(),
        first,
        entries.stream()
            .map(
                it -> new LogPage.Entry(it.term(), it.command(), it.roster().map(LogPages::stored)))
            .toList(),
        new StoredPosition(state.recorded().term(), state.recorded().index()));
  }

  private static LogPage.Head head(Owner owner, Snapshot snapshot, long born) {
    return new LogPage.Head(
        stored(new Peer(owner.id(), owner.address())),
        owner.cluster(),
        owner.seeds().stream().map(StoredAddress::of).toList(),
        new LogPage.Snapshot(
            snapshot.at().term(),
            snapshot.at().index(),
            stored(snapshot.roster()),
            snapshot.file(),
            snapshot.bytes(),
            snapshot.checksum()),
        born,
        owner.copied(),
        0,
        owner.isAhead());
  }

  private static LogPage.Roster stored(Roster roster) {
    return new LogPage.Roster(
        roster.cluster(),
        roster.voters().stream().map(LogPages::stored).toList(),
        roster.successors().stream().map(LogPages::stored).toList(),
        roster.joint());
  }

  private static LogPage.Peer stored(Peer peer) {
    return new LogPage.Peer(peer.id(), StoredAddress.of(peer.address()));
  }

  /** The log as it is before the entries of the page that has this head. */
  static Log begin(LogPage.Head head, LongPredicate fileWasBornAt) {
    LogPage.Snapshot snapshot = head.snapshot();
    return new Log(
        new Owner(
                head.owner().id(),
                head.cluster(),
                head.owner().address().toAddress(),
                head.seeds().stream().map(StoredAddress::toAddress).toList(),
                false,
                head.isAhead())
            .withCopied(head.copied() || (head.born() != 0 && !fileWasBornAt.test(head.born()))),
        new Snapshot(
            new Position(snapshot.term(), snapshot.index()),
            roster(snapshot.roster()),
            snapshot.file(),
            snapshot.bytes(),
            snapshot.checksum()));
  }

  static void replay(LogPage page, Log log) {
    log.setTerm(page.term(), page.votedFor());
    log.cutAfter(page.first() - 1);
    for (LogPage.Entry entry : page.entries()) {
      log.append(new Entry(entry.term(), entry.command(), entry.roster().map(LogPages::roster)));
    }
    log.commitThrough(Math.min(page.commit(), log.lastIndex()));
    log.noteRecorded(new Position(page.recorded().term(), page.recorded().index()));
  }

  private static Roster roster(LogPage.Roster stored) {
    return new Roster(
        stored.cluster(), peers(stored.voters()), peers(stored.successors()), stored.joint());
  }

  private static List<Peer> peers(List<LogPage.Peer> stored) {
    return stored.stream().map(peer -> new Peer(peer.id(), peer.address().toAddress())).toList();
  }
}
