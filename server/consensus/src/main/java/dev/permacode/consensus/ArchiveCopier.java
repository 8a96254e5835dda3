package dev.permacode.consensus;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Copies the {@link Archive}'s files between voters: those that are damaged, or of a new snapshot.
 */
final class ArchiveCopier {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_AFTER = Duration.ofSeconds(1);

  /** Less than a leader waits for the answer to a chunk of its snapshot. */
  private static final Duration AT_A_STRETCH = Duration.ofMillis(300);

  private final Voter voter;
  private final Post post;
  private final Applier applier;
  private final ArchiveFiles files;

  /** The last voter that had a file, so that one which is down is not waited for each time. */
  private volatile long source;

  ArchiveCopier(Voter voter, Post post, Applier applier) {
    this.voter = voter;
    this.post = post;
    this.applier = applier;
    this.files = voter.archive;
  }

  /** Replaces files as they are found damaged. */
  void run() {
    while (voter.sleepers.await(() -> !files.damaged().isEmpty(), Scheduler.FOREVER)) {
      for (long id : files.damaged()) {
        if (!voter.isClosed()
            && !files.recheck(id)
            && !mendFromTwin(id)
            && !fetch(id, post.locate(voter.read(voter.log::roster)))) {
          // The others may have deleted it because their later snapshots don't need it.
          applier.snapshotIfAhead();
        }
      }
      voter.change(() -> {});
      voter.await(() -> files.damaged().isEmpty(), RETRY_AFTER);
    }
  }

  /** Fetches some of the files of a leader's snapshot, and returns whether it has them all. */
  boolean gather(Peer leader, Snapshot snapshot, List<Long> ids) {
    files.expect(snapshot.at(), ids);
    List<Peer> sources =
        Stream.concat(Stream.of(leader), post.locate(snapshot.roster()).stream())
            .distinct()
            .toList();
    Deadline stretch = new Deadline(voter.scheduler, AT_A_STRETCH);
    for (long id : ids) {
      if (!files.has(id) && stretch.passed()) {
        return false;
      } else if (!files.has(id) && !fetch(id, sources)) {
        throw PermacodeException.unavailable("can't copy " + ArchiveFiles.name(id));
      }
    }
    return true;
  }

  private boolean mendFromTwin(long id) {
    try {
      files.readTwin(id).ifPresent(bytes -> files.store(id, bytes));
      return files.has(id);
    } catch (PermacodeException tryAgainLater) {
      return false;
    }
  }

  private boolean fetch(long id, List<Peer> voters) {
    long preferred = source;
    List<Peer> others =
        voters.stream()
            .filter(peer -> !peer.address().equals(voter.setup.self()))
            .sorted(Comparator.comparing(peer -> peer.id() != preferred))
            .toList();
    for (Peer other : others) {
      try {
        files.store(id, post.ask(other, new Request.Fetch(id), Reply.File.class, TIMEOUT).bytes());
        source = other.id();
        return true;
      } catch (PermacodeException anotherMayHaveIt) {
        System.getLogger(ArchiveCopier.class.getName())
            .log(System.Logger.Level.DEBUG, anotherMayHaveIt.getMessage());
      }
    }
    return false;
  }

  Reply.File answer(Request.Fetch fetch) {
    if (!files.has(fetch.id())) {
      // Voters take their snapshots at different times, and the next may make this file.
      applier.snapshotIfAhead();
    }
    return new Reply.File(files.read(fetch.id()));
  }
}
