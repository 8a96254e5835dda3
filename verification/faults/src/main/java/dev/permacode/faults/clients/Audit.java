package dev.permacode.faults.clients;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.faults.check.Event;
import dev.permacode.faults.check.Event.Outcome;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** What a patient client must find once faults have ended: progress, healing and the same data. */
public final class Audit {
  private final Recorder recorder;
  private final Library probe;
  private final CommandLine commandLine;
  private final List<Subject> subjects;
  private final SplittableRandom random;
  private Runnable whenAllIsWell = () -> {};

  /** Dictionaries that were loaded only for a moment. */
  final Collection<Subject> shortLived = new ConcurrentLinkedQueue<>();

  /** The loads into the first dictionary whose output folders are to be read at the end. */
  final Collection<String> outputs = new ConcurrentLinkedQueue<>();

  Audit(
      Recorder recorder,
      Library probe,
      CommandLine commandLine,
      List<Subject> subjects,
      SplittableRandom random) {
    this.recorder = recorder;
    this.probe = probe;
    this.commandLine = commandLine;
    this.subjects = subjects;
    this.random = random;
  }

  public void awaitProgress() {
    awaitProgress("a load commits once the faults have ended");
  }

  /** Loads into each dictionary, and records the wait under that name. */
  public void awaitProgress(String what) {
    for (Subject subject : subjects) {
      awaitCommit(what, subject, subject.newLoad(20, random));
    }
  }

  public void awaitCommit(String what, Subject subject, Event.Input input) {
    recorder.expectSoon(
        what,
        () -> {
          Event.Load run = probe.load(subject, input);
          return run.outcome() == Outcome.COMMITTED ? "" : run.message();
        });
  }

  /** Waits until the cluster has all its copies again, and so can afford to lose another. */
  public void awaitHealing() {
    recorder.expectSoon(
        "the cluster heals by itself",
        () -> {
          String unverified = verifyAll();
          return unverified.isEmpty() ? ailment(probe.permacode.status()) : unverified;
        });
    whenAllIsWell.run();
  }

  /** Sets what follows each wait for healing. */
  public void whenAllIsWell(Runnable check) {
    whenAllIsWell = check;
  }

  /** The check for a client of any copy of the cluster that is made after this call. */
  public Consumer<Library> confirmedSoFar() {
    List<Long> versions = subjects.stream().map(Subject::newestSeen).toList();
    return copy -> {
      for (int i = 0; i < versions.size(); i++) {
        Subject subject = subjects.get(i);
        long version = versions.get(i);
        // Its answers go on record, so the checker knows if they are from another history.
        Reader reader = new Reader(copy, new SplittableRandom(version));
        recorder.expectSoon(
            "a cold start with one disk wiped has every confirmed version",
            () -> {
              String lacking = verify(copy, subject, version);
              return !lacking.isEmpty()
                      || copy.at(subject, version)
                          .filter(pin -> reader.read(subject, pin))
                          .isPresent()
                  ? lacking
                  : "It gives no answer.";
            });
      }
    };
  }

  private String verifyAll() {
    return subjects.stream()
        .map(subject -> verify(probe, subject, subject.newestSeen()))
        .filter(problems -> !problems.isEmpty())
        .findFirst()
        .orElse("");
  }

  private static String verify(Library client, Subject subject, long version) {
    try {
      List<String> problems = client.open(subject).verify(version).problems();
      return problems.isEmpty() ? "" : subject.name + ": " + problems;
    } catch (PermacodeException e) {
      return e.getMessage();
    }
  }

  private static String ailment(ClusterStatus status) {
    boolean whole =
        status.ready()
            && status.problems().isEmpty()
            && status.dictionaries().stream()
                .allMatch(each -> each.shardsDegraded() + each.replicasMoving() == 0);
    return whole ? "" : status.toString();
  }

  /**
   * With the clients stopped and the faults over, records what the dictionaries hold. It does so
   * after a hang too, when the checker can often say what went wrong.
   */
  void conclude() throws IOException {
    try {
      awaitProgress();
      recorder.expectSoon(
          "abandoned loads are aborted",
          () -> {
            ClusterStatus status = probe.permacode.status();
            return status.ready() && status.loads().isEmpty() ? "" : status.toString();
          });
      awaitHealing();
    } catch (Recorder.Hang onRecord) {
      // The export is still worth having.
    }
    outputs.parallelStream().forEach(id -> commandLine.readBack(subjects.getFirst(), id, true));
    for (Subject subject : Stream.concat(subjects.stream(), shortLived.stream()).toList()) {
      commandLine.verify(subject);
      recorder.expect("versions are listed at the end", probe.listVersions(subject), subject.name);
      commandLine.export(subject);
    }
  }
}
