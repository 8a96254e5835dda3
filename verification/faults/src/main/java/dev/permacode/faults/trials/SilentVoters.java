package dev.permacode.faults.trials;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.faults.clients.Waits;
import dev.permacode.faults.cluster.Folders;
import dev.permacode.faults.cluster.Node;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * A voter restarts under load while another is silent. A majority goes on with no operator, and
 * nothing may be lost.
 */
record SilentVoters(Trial trial, Node victim, Node second, Node third) {
  private interface Story {
    void tell(SilentVoters cast) throws IOException;
  }

  private static final List<Story> STORIES =
      List.of(
          SilentVoters::lostInFullStop,
          SilentVoters::downAndBack,
          SilentVoters::stillRunning,
          SilentVoters::oneOfTwoHolders,
          SilentVoters::needlessly,
          SilentVoters::majority);

  /** Each story has the leader for its victim, and then each follower. */
  static void inTurn(Trial trial) throws IOException {
    List<Node> nodes = trial.cluster.nodes;
    for (int turn = 0; turn < nodes.size(); turn++) {
      for (Story story : STORIES) {
        trial.audit.awaitHealing();
        int victim = trial.leader().index + turn;
        story.tell(
            new SilentVoters(
                trial,
                nodes.get(victim % 3),
                nodes.get((victim + 1) % 3),
                nodes.get((victim + 2) % 3)));
        trial.cluster.mend();
        trial.audit.awaitProgress();
      }
    }
  }

  private void lostInFullStop() throws IOException {
    trial.recorder.fault("wipe, in a full stop", victim);
    trial.cluster.killAll();
    Folders.delete(victim.folder);
    trial.cluster.mend();
    goOnWithoutVictim();
  }

  private void downAndBack() throws IOException {
    trial.recorder.fault("kill, while another voter restarts", victim);
    victim.kill();
    restart(second);
    goOnWithoutVictim();
  }

  private void stillRunning() throws IOException {
    trial.recorder.fault("split with a client, while another voter restarts", victim);
    trial.cluster.network.isolate(List.of(victim.index, trial.cluster.clientParty(0)));
    restart(second);
    goOnWithoutVictim();
  }

  /** Of those that are left, only one has the newest versions. */
  private void oneOfTwoHolders() throws IOException {
    leaveThirdBehind();
    second.mend();
    third.mend();
    goOnWithoutVictim();
  }

  private void needlessly() {
    allowResumeWithout(victim);
    trial.audit.awaitProgress();
  }

  /** The one that is left lacks the newest versions, and can't know. */
  private void majority() throws IOException {
    leaveThirdBehind();
    long closed = trial.recorder.now();
    third.mend();
    trial.awaitStatus(
        "a lone voter waits", status -> status.problems().toString().contains("--without"));
    allowResumeWithout(victim, second);
    trial.recorder.expect("a minority gets no leader", trial.status().leader().isEmpty(), third);
    Waits.sleep(3000);
    trial.recorder.wasClosed(closed, "two of three voters were down");
  }

  private void leaveThirdBehind() {
    trial.recorder.fault("kill", third);
    third.kill();
    trial.audit.awaitProgress("a load commits while one node is failing");
    trial.recorder.fault("kill every node", trial.cluster.nodes);
    trial.cluster.killAll();
  }

  private static void restart(Node node) throws IOException {
    node.kill();
    node.mend();
  }

  private void goOnWithoutVictim() {
    trial.audit.awaitProgress("a load commits without the silent voter");
  }

  private void allowResumeWithout(Node... voters) {
    trial.recorder.fault("a word that they are gone, and no resume", List.of(voters));
    try {
      trial.probe.permacode.allowResumeWithout(
          Stream.of(voters).map(node -> node.address).toArray(Address[]::new));
    } catch (PermacodeException unheard) {
      unheard.rethrowUnless(PermacodeException.Kind.UNAVAILABLE);
    }
  }
}
