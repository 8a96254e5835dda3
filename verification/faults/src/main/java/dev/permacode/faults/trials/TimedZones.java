package dev.permacode.faults.trials;

import dev.permacode.faults.check.Event.Phase;
import dev.permacode.faults.clients.Waits;
import dev.permacode.faults.cluster.Node;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The failures of {@link Zones} that have a target, each in a phase of its own, so that the record
 * shows how long steady clients waited.
 */
public enum TimedZones implements Trial.Script {
  RESTART_IN_AN_OUTAGE(TimedZones::restartInAnOutage),
  NEW_VOLUME(TimedZones::newVolume),
  WITNESS_UNREACHED(TimedZones::witnessUnreached),
  CUT_LINK(TimedZones::cutLink),
  LOSSY(trial -> timeAnotherZone(trial, "loses a fifth of its packets", Zones::losePackets)),
  FAR(trial -> timeAnotherZone(trial, "is 60 ms away", Zones::moveAway)),
  SLOW_WITNESS(TimedZones::slowWitness),
  NEW_ADDRESSES(TimedZones::newAddresses);

  private static final int WARM_UP_MILLIS = 20_000;
  private static final int TO_FIND_OUT_MILLIS = 5000;
  private static final int PHASE_MILLIS = 8000;

  /** For as long as an orchestrator takes to place the nodes again. */
  private static final int RESCHEDULING_MILLIS = 2000;

  @SuppressWarnings("ImmutableEnumChecker") // The scripts have no state.
  private final Trial.Script story;

  TimedZones(Trial.Script story) {
    this.story = story;
  }

  @Override
  public void play(Trial trial) throws IOException {
    story.play(trial);
  }

  static Trial.Script inTurn(List<TimedZones> stories) {
    return trial -> {
      Waits.sleep(WARM_UP_MILLIS);
      for (TimedZones story : stories) {
        story.play(trial);
      }
    };
  }

  /** Ends all faults, times a calm, and chooses a zone, counted from the leader's. */
  private static Zones castAfterACalm(Trial trial, int zone) throws IOException {
    trial.cluster.mend();
    trial.audit.awaitHealing();
    Waits.sleep(TO_FIND_OUT_MILLIS);
    time(trial, Phase.CALM, trial.recorder.now());
    return Zones.cast(trial, zone);
  }

  /** The phase goes on until loads are confirmed again. */
  private static void time(Trial trial, String phase, long fromMicros) {
    Waits.sleep(PHASE_MILLIS);
    trial.audit.awaitProgress("a load commits while a zone is failing");
    trial.recorder.endPhase(phase, fromMicros);
  }

  private static void timeOnceFoundOut(Trial trial, String phase) {
    Waits.sleep(TO_FIND_OUT_MILLIS);
    time(trial, phase + ", after 5 s", trial.recorder.now());
  }

  private static void restartInAnOutage(Trial trial) throws IOException {
    Zones cast = castAfterACalm(trial, 0);
    long lost = trial.recorder.now();
    cast.cutOff();
    cast.zone().forEach(Node::kill);
    time(trial, "the leader's zone loses power", lost);
    trial.recorder.fault("restart, while a zone is failing", cast.voter());
    stop(List.of(cast.voter()));
    long started = trial.recorder.now();
    cast.voter().mend();
    time(trial, "another voter then restarts, from its start", started);
  }

  private static void newVolume(Trial trial) throws IOException {
    Zones cast = castAfterACalm(trial, 1);
    stop(List.of(cast.voter()));
    cast.empty(cast.zone().subList(0, 1));
    Waits.sleep(RESCHEDULING_MILLIS);
    long started = trial.recorder.now();
    trial.cluster.mend();
    time(trial, "a voter gets a new volume while another restarts, from their start", started);
  }

  private static void witnessUnreached(Trial trial) throws IOException {
    Zones cast = castAfterACalm(trial, 0);
    trial.recorder.fault("cut a zone off from the witness", cast.zone());
    trial.cluster.bucketInMemory.orElseThrow().cutOff(cast.zone().getFirst().zone());
    time(trial, "the leader's zone can't reach the witness", trial.recorder.now());
  }

  private static void cutLink(Trial trial) throws IOException {
    for (int zone = 0; zone < 2; zone++) {
      for (boolean atOneEnd : List.of(false, true)) {
        Zones cast = castAfterACalm(trial, zone);
        List<Integer> clients = new ArrayList<>();
        if (atOneEnd) {
          clients.add(trial.cluster.gatewayParty());
        }
        cast.cutALink(clients);
        timeOnceFoundOut(
            trial,
            "a link is cut %s the leader, with clients %s"
                .formatted(zone == 0 ? "at" : "away from", atOneEnd ? "beyond it" : "elsewhere"));
      }
    }
  }

  private static void timeAnotherZone(Trial trial, String trouble, Zones.Story fault)
      throws IOException {
    fault.tell(castAfterACalm(trial, 1));
    timeOnceFoundOut(trial, "another zone " + trouble);
  }

  private static void slowWitness(Trial trial) throws IOException {
    var _ = castAfterACalm(trial, 0);
    trial.recorder.fault("slow the witness down", "200 ms");
    trial.cluster.bucketInMemory.orElseThrow().slowDown(200);
    time(trial, "the witness takes 200 ms", trial.recorder.now());
  }

  private static void newAddresses(Trial trial) throws IOException {
    var _ = castAfterACalm(trial, 0);
    long stopped = trial.recorder.now();
    trial.recorder.fault("restart every node at a new address", trial.cluster.nodes);
    stop(trial.cluster.nodes);
    trial.cluster.network.renumber();
    Waits.sleep(RESCHEDULING_MILLIS);
    long started = trial.recorder.now();
    trial.cluster.mend();
    time(trial, "all stop, and start 2 s later at new addresses", stopped);
    trial.recorder.endPhase("the same, from their start", started);
  }

  private static void stop(List<Node> nodes) {
    nodes.forEach(Node::askToStop);
    nodes.forEach(Node::awaitStop);
  }
}
