package dev.permacode.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * All that a voter must remember, as it is in memory. It counts its changes, so that a reply can
 * wait until the {@link Saver} has put them on disk. The {@link Voter}'s monitor guards it.
 */
final class Log {
  /**
   * What the disk lacks.
   *
   * @param whole whether it is everything, for a new file, and not an addition to the last
   */
  record Unsaved(
      long changes,
      boolean whole,
      Owner owner,
      Snapshot snapshot,
      long term,
      long votedFor,
      long commit,
      Position recorded,
      long first,
      List<Entry> entries) {}

  /** The entries after {@link #start}, which may be before the snapshot. */
  private final List<Entry> entries = new ArrayList<>();

  /** Those after the snapshot, by index. */
  private final NavigableMap<Long, Roster> rosters = new TreeMap<>();

  /** The first known entry of each term, those in the snapshot too. */
  private final List<Position> termStarts = new ArrayList<>();

  private Owner owner;
  private Snapshot snapshot;
  private Position start;
  private long term;
  private long votedFor;
  private long commit;

  /** The last of its entries that the witness is known to have had. It is saved like the commit. */
  private Position recorded = Position.NONE;

  /** The entry at which the roster last became a different one. */
  private long rosterSince;

  private long changes;
  private long savedChanges;
  private long savedCommit;
  private Position savedRecorded = Position.NONE;
  private long savedIndex;

  /** The last entry that is unchanged since the saver took it. */
  private long takenIndex;

  private boolean needsNewFile = true;

  Log(Owner owner, Snapshot snapshot) {
    this.owner = owner;
    this.snapshot = snapshot;
    this.start = snapshot.at();
    this.commit = start.index();
    learnTerms(List.of());
  }

  Owner owner() {
    return owner;
  }

  long term() {
    return term;
  }

  long votedFor() {
    return votedFor;
  }

  long commit() {
    return commit;
  }

  Position recorded() {
    return recorded;
  }

  void noteRecorded(Position at) {
    if (at.index() <= commit && !recorded.reaches(at) && terms().mayHold(at)) {
      recorded = at;
    }
  }

  Snapshot snapshot() {
    return snapshot;
  }

  Position start() {
    return start;
  }

  long lastIndex() {
    return start.index() + entries.size();
  }

  Position last() {
    return position(lastIndex());
  }

  boolean isEmpty() {
    return lastIndex() == 0;
  }

  /** For an index from the start to the last. */
  Position position(long index) {
    return index == start.index() ? start : new Position(entry(index).term(), index);
  }

  boolean holds(Position position) {
    return position.index() >= start.index()
        && position.index() <= lastIndex()
        && position(position.index()).equals(position);
  }

  Terms terms() {
    return new Terms(termStartsThrough(lastIndex()), last());
  }

  List<Position> termStartsThrough(long index) {
    List<Position> starts = termStarts.stream().filter(it -> it.index() <= index).toList();
    return starts.subList(Math.max(0, starts.size() - Terms.MOST_KEPT), starts.size());
  }

  /** Takes the terms that its snapshot lists. */
  void learnTerms(List<Position> inSnapshot) {
    termStarts.removeIf(it -> it.index() <= snapshot.at().index());
    termStarts.addAll(0, inSnapshot.isEmpty() ? List.of(snapshot.at()) : inSnapshot);
  }

  Entry entry(long index) {
    return after(index - 1).getFirst();
  }

  /** A view, which is good only until the next change. */
  List<Entry> after(long index) {
    return entries.subList((int) (index - start.index()), entries.size());
  }

  Roster roster() {
    return rosterAt(lastIndex());
  }

  Roster rosterAt(long index) {
    Map.Entry<Long, Roster> found = rosters.floorEntry(index);
    return found == null ? snapshot.roster() : found.getValue();
  }

  /** The roster at the last entry that is known to be committed, and then every later one. */
  List<Reply.RosterAt> openRosters() {
    return Stream.concat(Stream.of(commit), rosters.tailMap(commit, false).keySet().stream())
        .map(index -> new Reply.RosterAt(position(index), rosterAt(index)))
        .toList();
  }

  void setTerm(long newTerm, long vote) {
    if (newTerm != term || vote != votedFor) {
      term = newTerm;
      votedFor = vote;
      changes++;
    }
  }

  void append(Entry entry) {
    boolean changesRoster = !entry.roster().orElse(roster()).equals(roster());
    if (entry.term() != last().term()) {
      termStarts.add(new Position(entry.term(), lastIndex() + 1));
    }
    entries.add(entry);
    rosterSince = changesRoster ? lastIndex() : rosterSince;
    entry.roster().ifPresent(roster -> rosters.put(lastIndex(), roster));
    changes++;
  }

  void cutAfter(long index) {
    after(index).clear();
    termStarts.removeIf(it -> it.index() > index);
    rosters.tailMap(index, false).clear();
    rosterSince = Math.min(rosterSince, index);
    takenIndex = Math.min(takenIndex, index);
    savedIndex = Math.min(savedIndex, index);
    recorded = recorded.index() > index ? Position.NONE : recorded;
  }

  /** Keeps only what the other log has too, committed or not. */
  void takeBackAllBut(Terms other) {
    long index = lastIndex();
    while (index >= snapshot.at().index() && !other.mayHold(position(index))) {
      index--;
    }
    if (index < snapshot.at().index()) {
      restartFrom(Snapshot.NONE, List.of());
    } else {
      cutAfter(index);
      commit = Math.min(commit, index);
      askForNewFile();
    }
  }

  /** It is saved when that is convenient, since nothing but pinned reads rests on it. */
  void commitThrough(long index) {
    commit = Math.max(commit, index);
  }

  /** Takes a snapshot of its own entries, and keeps a few of them for followers that lag. */
  void compact(Snapshot taken, int entriesKept) {
    Position newStart = position(Math.max(snapshot.at().index(), taken.at().index() - entriesKept));
    entries.subList(0, (int) (newStart.index() - start.index())).clear();
    rosters.headMap(taken.at().index(), true).clear();
    start = newStart;
    snapshot = taken;
    askForNewFile();
  }

  /** Drops every entry, and goes on from this snapshot. */
  void restartFrom(Snapshot given, List<Position> itsTerms) {
    cutAfter(start.index());
    rosters.clear();
    snapshot = given;
    start = given.at();
    termStarts.clear();
    learnTerms(itsTerms);
    commit = start.index();
    recorded = Position.NONE;
    savedIndex = 0;
    takenIndex = 0;
    askForNewFile();
  }

  void setOwner(Owner newOwner) {
    if (!newOwner.equals(owner)) {
      owner = newOwner;
      askForNewFile();
    }
  }

  void askForNewFile() {
    needsNewFile = true;
    changes++;
  }

  long changes() {
    return changes;
  }

  boolean hasSaved(long change) {
    return savedChanges >= change;
  }

  /** The last entry that is on disk. */
  long savedIndex() {
    return savedIndex;
  }

  /** The last entry that a restart would know to be committed. */
  long savedCommit() {
    return savedCommit;
  }

  long rosterSince() {
    return rosterSince;
  }

  boolean isCommitSaved() {
    return savedCommit >= commit && savedRecorded.equals(recorded);
  }

  Unsaved takeUnsaved() {
    long from = needsNewFile ? snapshot.at().index() : takenIndex;
    Unsaved unsaved =
        new Unsaved(
            changes,
            needsNewFile,
            owner,
            snapshot,
            term,
            votedFor,
            commit,
            recorded,
            from + 1,
            List.copyOf(after(from)));
    needsNewFile = false;
    takenIndex = lastIndex();
    return unsaved;
  }

  void markSaved(Unsaved saved) {
    savedChanges = saved.changes();
    savedCommit = saved.commit();
    savedRecorded = saved.recorded();
    savedIndex = takenIndex;
  }
}
