package dev.permacode.faults.trials;

import dev.permacode.client.Snapshot;
import dev.permacode.faults.check.Event.Input;
import dev.permacode.faults.clients.ClientThreads;
import dev.permacode.faults.clients.Library;
import dev.permacode.faults.clients.Reader;
import dev.permacode.faults.clients.Subject;
import dev.permacode.faults.clients.Waits;
import dev.permacode.faults.cluster.Feature;
import dev.permacode.faults.cluster.Folders;
import dev.permacode.faults.cluster.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Versions are lost for good, several times over. An operator resumes the dictionaries while
 * clients press to load and the leader is killed, and then the new history meets random faults.
 */
final class Restores {
  enum Loss {
    /** Every log goes back to a copy, and the nodes remember more. */
    CATALOGS,
    /** One node goes back, and the others lose their disks. */
    MAJORITY,
    /** Every folder goes back to a copy of its files, and the operator resumes before any load. */
    FOLDERS,
    /**
     * They go back to snapshots, which don't show. New clients load first, and so fork the history.
     */
    FOLDERS_UNNOTICED,
    /** The dictionaries are dropped, and restored from backups that were made under load. */
    DROPPED
  }

  private static final int ROUNDS = 3;
  private static final int FAULTS_BETWEEN = 12;
  private static final int ROOM_FOR_LOADS = 1000;
  private static final String BACKUP = ".backup";

  /** What a client is left with from a history that is abandoned. */
  private record Remains(Subject subject, Snapshot newest, long after) {}

  private final Trial trial;
  private final Loss loss;
  private final List<Node> nodes;
  private final List<Subject> subjects;

  private Restores(Trial trial, Loss loss) {
    this.trial = trial;
    this.loss = loss;
    this.nodes = trial.cluster.nodes;
    this.subjects = trial.workload.subjects();
  }

  static Trial.Script of(Loss loss) {
    return trial -> {
      for (int round = 0; round < ROUNDS; round++) {
        new Restores(trial, loss).round();
      }
    };
  }

  private void round() throws IOException {
    Waits.sleep(5000);
    List<Long> kept = backUp();
    Waits.sleep(5000);
    trial.workload.stop();
    List<Input> lastLoads = subjects.stream().map(each -> each.newLoad(50, trial.random)).toList();
    commit(lastLoads);
    trial.workload.finish();
    List<Remains> remains = new ArrayList<>();
    for (Subject subject : subjects) {
      Snapshot newest = trial.probe.latest(subject).orElseThrow();
      long after = newest.size() + trial.anyOf(List.of(0, 1, 1000));
      remains.add(new Remains(subject, newest, after));
    }

    if (loss == Loss.DROPPED) {
      new Backups(trial).dropAndRestoreAll();
    } else {
      restore();
    }
    trial.workload.restoreTo(kept, loss == Loss.FOLDERS_UNNOTICED);
    trial.cluster.mend();
    if (loss != Loss.FOLDERS) {
      startClients();
    }
    checkHalt(remains);
    resume(remains);
    if (loss == Loss.FOLDERS) {
      startClients();
    }
    // A lost load's id is free again.
    commit(lastLoads);
    remains.forEach(this::readLostVersion);
    Nemesis.of(FAULTS_BETWEEN).play(trial);
  }

  /** Returns the versions that the copies must hold. */
  private List<Long> backUp() throws IOException {
    trial.audit.awaitProgress();
    if (loss == Loss.MAJORITY) {
      // One folder has all of its versions' strings only at rest.
      trial.workload.stop();
      trial.audit.awaitHealing();
    }
    List<Long> kept = subjects.stream().map(Subject::newestSeen).toList();
    if (loss == Loss.DROPPED) {
      new Backups(trial).backUpAll();
      return kept;
    }
    trial.cluster.killAll();
    for (Node node : nodes) {
      Folders.snapshot(partOf(node), node.sibling(BACKUP));
    }
    trial.cluster.mend();
    if (loss == Loss.MAJORITY) {
      startClients();
    }
    trial.audit.awaitProgress();
    return kept;
  }

  private Path partOf(Node node) {
    return loss == Loss.CATALOGS ? node.catalog() : node.folder;
  }

  private void restore() throws IOException {
    trial.recorder.fault("lose versions for good", loss);
    trial.cluster.killAll();
    if (trial.cluster.has(Feature.LOST_WITNESS)) {
      Folders.delete(trial.cluster.witness());
    }
    Node survivor = trial.anyOf(nodes);
    for (Node node : nodes) {
      if (loss == Loss.MAJORITY && !node.equals(survivor)) {
        Folders.delete(node.folder);
      } else if (loss == Loss.FOLDERS) {
        Folders.copy(node.sibling(BACKUP), partOf(node));
      } else {
        Folders.snapshot(node.sibling(BACKUP), partOf(node));
      }
      // Random faults must not bring the abandoned history back.
      Folders.delete(node.sibling(".old"));
    }
  }

  private void startClients() {
    trial.startClients();
    trial.addFeatures();
  }

  private void checkHalt(List<Remains> remains) {
    subjects.forEach(subject -> LostHistory.expectHalt(trial, subject, trial.random));
    Waits.sleep(5000);
    remains.forEach(this::readLostVersion);
    if (loss == Loss.CATALOGS) {
      Remains first = remains.getFirst();
      trial.recorder.expect(
          "resume refuses a code below one that a node has seen",
          !Library.accepts(
              () -> trial.probe.permacode.resume(first.subject().name, first.newest().size() - 1)),
          first.newest());
    }
  }

  /** Any answer is judged as one from the abandoned history. */
  private void readLostVersion(Remains lost) {
    if (loss != Loss.DROPPED) {
      new Reader(trial.probe, trial.random).read(lost.subject(), lost.newest());
    }
  }

  /** Each is run twice, the first time with the leader killed at about its commit. */
  private void resume(List<Remains> remains) throws IOException {
    for (int i = 0; i < subjects.size(); i++) {
      Subject subject = subjects.get(i);
      AtomicLong after = new AtomicLong(remains.get(i).after());
      Runnable word =
          () ->
              trial.recorder.expectSoon(
                  "resume is taken",
                  () ->
                      trial.probe.resume(
                          subject, after.get(), () -> raiseAboveFork(subject, after)));
      Node leader = trial.leader();
      try (ClientThreads operator = new ClientThreads(trial.recorder)) {
        operator.start(word);
        Waits.sleep(trial.random.nextInt(100));
        trial.recorder.fault("kill, during a resume", leader);
        leader.kill();
        trial.cluster.mend();
      }
      word.run();
    }
  }

  /** A fork can outgrow the lost history, whose highest code is then too low. Says if it has. */
  private boolean raiseAboveFork(Subject subject, AtomicLong after) {
    if (loss != Loss.FOLDERS_UNNOTICED) {
      return false;
    }
    // The probe has seen the lost versions, and is halted.
    Library newcomer = trial.cluster.connect(Trial.PROBE, Duration.ofSeconds(15));
    OptionalLong size = newcomer.sizeIfLoadedPast(subject, after.get());
    size.ifPresent(highest -> after.set(highest + ROOM_FOR_LOADS));
    return size.isPresent();
  }

  private void commit(List<Input> loads) {
    for (int i = 0; i < subjects.size(); i++) {
      trial.audit.awaitCommit(
          "a load commits once the faults have ended", subjects.get(i), loads.get(i));
    }
  }
}
