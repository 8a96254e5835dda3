package dev.permacode.faults.trials;

import dev.permacode.faults.clients.Library;
import dev.permacode.faults.clients.Subject;
import dev.permacode.faults.clients.Waits;
import dev.permacode.faults.cluster.FailingCalls.Span;
import dev.permacode.faults.cluster.Folders;
import dev.permacode.faults.cluster.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;

/**
 * On three nodes, fails each kind of disk call on each kind of file in turn. Each scene is played
 * again until it meets no site that has not been tried. Clients rest between the scenes, or the
 * dictionaries would grow until each cold start took minutes.
 */
record FailedCalls(Span span) {
  private static final String FAULT = "a disk call fails";
  private static final int LOOKS_FOR_A_SITE = 80;
  private static final int FAILED_COMMITS = 6;

  /** These sites store no strings or versions, so they get no cold start of their own. */
  private static final Pattern HARMLESS =
      Pattern.compile("^open |:(identity|witness|checks|partial)");

  /** What a node is going through when its disk fails. */
  private enum Scene {
    LOADS,
    ELECTION,
    RESTART,
    EMPTY_START
  }

  void inTheCatalog(Trial trial) throws IOException {
    trial.workload.stop();
    for (int turn = 0; turn < FAILED_COMMITS; turn++) {
      failCommit(trial, turn % 3 == 2 ? "sync" : "write");
    }
    Set<String> tried = new TreeSet<>();
    // One file holds different things in different scenes, so it is tried in each.
    for (Scene scene : Scene.values()) {
      tried.addAll(failEach(trial, scene, "* catalog*", Set.of()));
    }
    Scenarios.loadUntilSnapshots(trial, () -> {});
    for (Scene scene : List.of(Scene.RESTART, Scene.EMPTY_START)) {
      tried.addAll(failEach(trial, scene, "* catalog*", tried));
    }
    expectEachCall(trial, tried);
  }

  void inTheData(Trial trial) throws IOException {
    trial.workload.stop();
    Set<String> tried = new TreeSet<>();
    for (Scene scene : List.of(Scene.LOADS, Scene.RESTART, Scene.EMPTY_START)) {
      tried.addAll(failEach(trial, scene, "* data*", tried));
      trial.audit.awaitHealing();
      trial.coldStarts.withoutNext();
    }
    expectEachCall(trial, tried);
  }

  private static void expectEachCall(Trial trial, Set<String> tried) {
    for (String call : List.of("create ", "open ", "write ", "sync ", "rename ")) {
      trial.recorder.expect(
          "each kind of disk call has failed",
          tried.stream().anyMatch(site -> site.startsWith(call)),
          call + "is not in " + tried);
    }
  }

  /** The call that fails is the one that stores a commit, on a follower that the commit needs. */
  private void failCommit(Trial trial, String call) throws IOException {
    trial.audit.awaitHealing();
    Node leader = trial.leader();
    Node victim = after(trial, leader);
    begin(trial, Scene.LOADS, victim, after(trial, victim));
    Library writer = trial.cluster.connect(Trial.PROBE, Duration.ofSeconds(3));
    Subject subject = trial.workload.subjects().getLast();
    writer.load(
        subject,
        subject.newLoad(20, trial.random),
        () -> victim.disk.failNext(span, call + " catalog*", Set.of()));
    victim
        .disk
        .failed()
        .ifPresent(site -> trial.recorder.fault(FAULT, site + " on " + victim + ", at a commit"));
    trial.coldStarts.without(leader);
    trial.cluster.mend();
  }

  private static Node after(Trial trial, Node node) {
    List<Node> nodes = trial.cluster.nodes;
    return nodes.get((node.index + 1) % nodes.size());
  }

  /** Returns the sites that have been tried by its end. */
  private Set<String> failEach(Trial trial, Scene scene, String pattern, Set<String> spared)
      throws IOException {
    Set<String> tried = new TreeSet<>(spared);
    int before;
    do {
      before = tried.size();
      failOne(trial, scene, pattern, tried).ifPresent(tried::add);
    } while (tried.size() > before);
    return tried;
  }

  /** Returns the site that failed, if one did. */
  private Optional<String> failOne(Trial trial, Scene scene, String pattern, Set<String> spared)
      throws IOException {
    trial.audit.awaitHealing();
    Node leader = trial.leader();
    Node follower = after(trial, leader);
    Node third = after(trial, follower);
    Node victim = trial.random.nextBoolean() && scene != Scene.ELECTION ? leader : follower;
    Node partner = victim.equals(leader) ? follower : leader;

    begin(trial, scene, victim, third);
    trial.startClients();
    victim.disk.failNext(span, pattern, spared);
    if (scene == Scene.ELECTION) {
      leader.kill();
    } else if (scene != Scene.LOADS) {
      victim.startExpectingTrouble();
    }
    Optional<String> site = awaitFailure(victim);
    boolean couldLoseData = site.filter(failed -> !HARMLESS.matcher(failed).find()).isPresent();
    if (site.isPresent()) {
      trial.recorder.fault(FAULT, "%s on %s, in %s".formatted(site.get(), victim, scene));
      Waits.sleep(1500);
    }
    trial.workload.askToStop();
    // Whatever was confirmed meanwhile must be on the victim's disk, if it was counted.
    if (couldLoseData && span == Span.LASTING && scene != Scene.EMPTY_START) {
      trial.coldStarts.without(scene == Scene.ELECTION ? third : partner);
    }
    trial.cluster.mend();
    trial.workload.stop();
    trial.audit.awaitProgress();
    if (couldLoseData && (span == Span.ONCE || scene == Scene.EMPTY_START)) {
      trial.audit.awaitHealing();
      trial.coldStarts.without(partner);
    }
    return site;
  }

  private static void begin(Trial trial, Scene scene, Node victim, Node bystander)
      throws IOException {
    switch (scene) {
      // Every commit then rests on the victim.
      case LOADS -> {
        trial.cluster.network.isolate(List.of(bystander.index));
        trial.audit.awaitProgress("a load commits while one node is failing");
      }
      case ELECTION -> {}
      case RESTART -> victim.kill();
      case EMPTY_START -> {
        victim.kill();
        Folders.delete(victim.folder);
      }
    }
  }

  private static Optional<String> awaitFailure(Node victim) {
    for (int look = 0; look < LOOKS_FOR_A_SITE && victim.disk.failed().isEmpty(); look++) {
      Waits.sleep(100);
    }
    return victim.disk.failed();
  }
}
