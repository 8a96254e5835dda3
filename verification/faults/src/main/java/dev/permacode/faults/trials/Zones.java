package dev.permacode.faults.trials;

import dev.permacode.faults.clients.Waits;
import dev.permacode.faults.cluster.Folders;
import dev.permacode.faults.cluster.Node;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * One zone of three fails under load, often with a second fault beside it. Loads must go on with no
 * operator.
 *
 * @param zone the nodes that fail
 * @param voter one of another zone
 */
record Zones(Trial trial, List<Node> zone, Node voter) {
  private static final int FAR_MILLIS = 30;
  private static final int LOST_PERCENT = 20;

  interface Story {
    void tell(Zones cast) throws IOException;
  }

  private static final List<Story> STORIES =
      List.of(
          Zones::downWhileAVoterRestarts,
          Zones::cutOffWhileAVoterRestarts,
          Zones::oneLinkIsCut,
          Zones::farAway,
          Zones::lossy,
          Zones::flapping,
          Zones::newVolumeWhileAVoterRestarts,
          Zones::wiped,
          Zones::downThroughAFullStop);

  /** Each story falls on the leader's zone, and then on another. */
  static void inTurn(Trial trial) throws IOException {
    for (int turn = 0; turn < 2; turn++) {
      for (Story story : STORIES) {
        trial.audit.awaitHealing();
        story.tell(cast(trial, turn));
        trial.cluster.mend();
        trial.audit.awaitProgress();
      }
    }
  }

  /** The zone that fails is counted from the leader's. */
  static Zones cast(Trial trial, int zone) {
    int failing = (trial.leader().zone() + zone) % Node.ZONES;
    Node voter = nodesIn(trial, (failing + 1) % Node.ZONES).getFirst();
    return new Zones(trial, nodesIn(trial, failing), voter);
  }

  private static List<Node> nodesIn(Trial trial, int zone) {
    return trial.cluster.nodes.stream().filter(it -> it.zone() == zone).toList();
  }

  private static List<Integer> parties(List<Node> nodes) {
    return nodes.stream().map(it -> it.index).toList();
  }

  private void goOn() {
    trial.audit.awaitProgress("a load commits while a zone is failing");
  }

  private void restartTheVoter() throws IOException {
    trial.recorder.fault("restart, while a zone is failing", voter);
    voter.kill();
    voter.mend();
    goOn();
  }

  private void downWhileAVoterRestarts() throws IOException {
    trial.recorder.fault("kill a zone", zone);
    zone.forEach(Node::kill);
    goOn();
    restartTheVoter();
  }

  private void cutOffWhileAVoterRestarts() throws IOException {
    cutOff();
    goOn();
    restartTheVoter();
  }

  void cutOff() {
    trial.recorder.fault("cut a zone off", zone);
    trial.cluster.network.isolate(parties(zone));
  }

  private void oneLinkIsCut() {
    cutALink(List.of());
    goOnForAWhile();
  }

  /** Cuts the zone off from the voter's, and from these clients. */
  void cutALink(List<Integer> clients) {
    List<Integer> other = new ArrayList<>(clients);
    other.addAll(parties(nodesIn(trial, voter.zone())));
    trial.recorder.fault("cut the link between two zones", zone);
    trial.cluster.network.cut(parties(zone), other);
    trial.cluster.network.cut(other, parties(zone));
  }

  private void farAway() {
    moveAway();
    goOnForAWhile();
  }

  void moveAway() {
    trial.recorder.fault("move a zone far away", zone);
    zone.forEach(it -> trial.cluster.network.slowDown(it.index, FAR_MILLIS));
  }

  private void lossy() {
    losePackets();
    goOnForAWhile();
  }

  void losePackets() {
    trial.recorder.fault("lose a zone's packets", zone);
    zone.forEach(it -> trial.cluster.network.losePackets(it.index, LOST_PERCENT));
  }

  /** Long enough for clients and nodes to find the sick links, and to work round them. */
  private void goOnForAWhile() {
    Waits.sleep(5000);
    goOn();
  }

  private void flapping() {
    for (int flap = 0; flap < 3; flap++) {
      trial.recorder.fault("cut a zone off for a moment", zone);
      trial.cluster.network.isolate(parties(zone));
      Waits.sleep(trial.random.nextInt(300, 2000));
      trial.cluster.network.heal();
      Waits.sleep(trial.random.nextInt(300, 2000));
    }
  }

  private void newVolumeWhileAVoterRestarts() throws IOException {
    empty(zone.subList(0, 1));
    voter.kill();
    trial.cluster.mend();
    goOn();
  }

  private void wiped() throws IOException {
    empty(zone);
    goOn();
  }

  void empty(List<Node> nodes) throws IOException {
    trial.recorder.fault("wipe", nodes);
    nodes.forEach(Node::kill);
    for (Node node : nodes) {
      Folders.delete(node.folder);
    }
  }

  private void downThroughAFullStop() throws IOException {
    trial.recorder.fault("kill every node, and start all but a zone", zone);
    trial.cluster.killAll();
    for (Node node : trial.cluster.nodes) {
      if (!zone.contains(node)) {
        node.mend();
      }
    }
    goOn();
  }
}
