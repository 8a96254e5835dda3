package dev.permacode.faults.trials;

import static dev.permacode.faults.cluster.Feature.COLD_STARTS;
import static dev.permacode.faults.cluster.Feature.CREWS;
import static dev.permacode.faults.cluster.Feature.FAILING_CALLS;
import static dev.permacode.faults.cluster.Feature.GATEWAY;
import static dev.permacode.faults.cluster.Feature.LARGE_LOADS;
import static dev.permacode.faults.cluster.Feature.LATE_MESSAGES;
import static dev.permacode.faults.cluster.Feature.LOST_WITNESS;
import static dev.permacode.faults.cluster.Feature.OUTPUTS;
import static dev.permacode.faults.cluster.Feature.RELAYS;
import static dev.permacode.faults.cluster.Feature.SPELLINGS;
import static dev.permacode.faults.cluster.Feature.STOPS;
import static dev.permacode.faults.cluster.Feature.TLS;

import dev.permacode.faults.cluster.FailingCalls.Span;
import dev.permacode.faults.cluster.Feature;
import dev.permacode.faults.cluster.Harm;
import dev.permacode.faults.cluster.Node;
import dev.permacode.faults.trials.Restores.Loss;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A cluster, and what will be done to it. */
public record Plan(
    String name, int nodes, Duration repairAfter, Trial.Script script, Set<Feature> features) {
  private static final Duration NEVER = Duration.ofDays(1);

  /** Shorter than many faults, so that replicas are moving while the next one strikes. */
  private static final Duration HASTY = Duration.ofSeconds(2);

  private static final Plan OLD_CATALOGS =
      new Plan("old-catalogs", 3, NEVER, new LostHistory(Node::catalog));

  Plan(String name, int nodes, Duration repairAfter, Trial.Script script, Feature... features) {
    this(name, nodes, repairAfter, script, Set.of(features));
  }

  /** A trial's seed follows from its place, so new ones go last. */
  public static List<Plan> full() {
    return Stream.of(
            general().stream().map(Plan::withColdStarts),
            ofDisksAndMessages().stream(),
            ofOperators().stream().map(Plan::withColdStarts),
            Stream.of(
                new Plan("steady-loads", 5, HASTY, Maintenance::moveUnderSteadyLoads),
                new Plan("failed-disks", 5, Duration.ofSeconds(20), FailedNodes::failDisks),
                new Plan("dead-neighbours", 5, NEVER, FailedNodes::killNeighbours),
                new Plan("workers", 3, NEVER, Nemesis.of(100), Feature.WORKERS),
                new Plan("backups", 4, NEVER, Restores.of(Loss.DROPPED), GATEWAY),
                new Plan("moving-in", 4, HASTY, Nemesis.of(100), Feature.IMPORTS),
                new Plan("erasing", 4, HASTY, Nemesis.of(100), Feature.ERASURES),
                new Plan("s3", 3, NEVER, Nemesis.of(100), Feature.S3, Feature.WORKERS, OUTPUTS),
                new Plan(
                    "joined-loads",
                    4,
                    HASTY,
                    Nemesis.of(100),
                    Feature.JOINED_LOADS,
                    Feature.MANY_DICTIONARIES),
                new Plan(
                    "lifetimes", 4, HASTY, Nemesis.of(100), Feature.LIFETIMES, Feature.IMPORTS),
                new Plan("zones-of-one", 3, NEVER, Zones::inTurn, Feature.ZONES, COLD_STARTS),
                new Plan(
                    "zones-of-two", 6, HASTY, Zones::inTurn, Feature.ZONES, Feature.JOINED_LOADS)))
        .flatMap(plans -> plans)
        .toList();
  }

  private Plan withColdStarts() {
    Set<Feature> more = EnumSet.of(COLD_STARTS);
    more.addAll(features);
    return new Plan(name, nodes, repairAfter, script, more);
  }

  private static List<Plan> general() {
    return List.of(
        new Plan("three-a", 3, NEVER, Nemesis.of(200)),
        new Plan("three-b", 3, NEVER, Nemesis.of(200)),
        new Plan("four-moving", 4, HASTY, Nemesis.of(200)),
        new Plan("five", 5, NEVER, Nemesis.of(200)),
        new Plan("six-moving", 6, HASTY, Nemesis.of(200)),
        new Plan("one-at-a-time", 3, NEVER, Nemesis::oneAtATime),
        new Plan("lost-disks", 3, NEVER, Scenarios::loseEachDiskAfterAcknowledgement),
        new Plan("forgetful-majority", 3, NEVER, Scenarios::formForgetfulMajority),
        new Plan("no-majority", 5, NEVER, Scenarios::loseShardMajority),
        new Plan("gone-for-good", 5, HASTY, Scenarios::loseNodeForGood),
        new Plan("snapshot", 3, NEVER, Scenarios::restartFromSnapshot),
        OLD_CATALOGS,
        new Plan("old-voters", 4, NEVER, new LostHistory(node -> node.folder)),
        new Plan("relays", 9, HASTY, Nemesis.of(150), RELAYS, CREWS, STOPS),
        new Plan("gateway-tls", 3, NEVER, Nemesis.of(150), GATEWAY, TLS, CREWS, STOPS),
        new Plan("large", 4, HASTY, Nemesis.of(120), LARGE_LOADS, STOPS),
        new Plan("replace-nodes", 4, NEVER, Maintenance::replaceNodes, CREWS, STOPS),
        new Plan("each-relay", 7, NEVER, Nemesis::eachNodeInTurn, RELAYS, CREWS),
        new Plan("rolling", 5, NEVER, Maintenance::restartInTurn, GATEWAY, LARGE_LOADS),
        new Plan("old-voters-relayed", 4, NEVER, new LostHistory(node -> node.folder), RELAYS));
  }

  /** Those that harm disks choose their own moments for cold starts, and the disk to wipe. */
  private static List<Plan> ofDisksAndMessages() {
    FailedCalls once = new FailedCalls(Span.ONCE);
    FailedCalls lasting = new FailedCalls(Span.LASTING);
    return List.of(
        new Plan("catalog-fails-once", 3, NEVER, once::inTheCatalog, FAILING_CALLS),
        new Plan("catalog-keeps-failing", 3, NEVER, lasting::inTheCatalog, FAILING_CALLS),
        new Plan("data-fails-once", 3, NEVER, once::inTheData, FAILING_CALLS),
        new Plan("data-keeps-failing", 3, NEVER, lasting::inTheData, FAILING_CALLS),
        new Plan("damage-under-load", 3, NEVER, Damage::underLoad),
        new Plan("damaged-data", 3, NEVER, trial -> Damage.toDataAtRest(trial, Harm.all())),
        new Plan("damaged-catalog", 3, NEVER, Damage::toCatalogAtRest),
        new Plan(
            "late-messages", 3, NEVER, Upheavals::inRounds, LATE_MESSAGES, COLD_STARTS, CREWS));
  }

  private static List<Plan> ofOperators() {
    return List.of(
        new Plan("silent-voters", 3, NEVER, SilentVoters::inTurn, CREWS),
        new Plan(
            "resume-old-catalogs",
            4,
            NEVER,
            Restores.of(Loss.CATALOGS),
            GATEWAY,
            OUTPUTS,
            LOST_WITNESS),
        new Plan("resume-lost-majority", 3, NEVER, Restores.of(Loss.MAJORITY), GATEWAY, OUTPUTS),
        new Plan("resume-restored", 5, NEVER, Restores.of(Loss.FOLDERS), GATEWAY, OUTPUTS),
        new Plan(
            "forks", 3, NEVER, Restores.of(Loss.FOLDERS_UNNOTICED), GATEWAY, OUTPUTS, LOST_WITNESS),
        new Plan("spellings", 3, NEVER, Nemesis.of(100), SPELLINGS, OUTPUTS));
  }

  public static Plan timed(int nodes, List<TimedZones> stories) {
    return new Plan(
        "timed",
        nodes,
        Duration.ofMinutes(2),
        TimedZones.inTurn(stories),
        Feature.ZONES,
        Feature.TIMED,
        GATEWAY);
  }

  public static List<Plan> quick() {
    return List.of(
        new Plan("four-moving", 4, HASTY, Nemesis.of(25)),
        OLD_CATALOGS,
        new Plan("mixed", 3, NEVER, Nemesis.of(12), RELAYS, GATEWAY, CREWS, LARGE_LOADS, STOPS),
        new Plan(
            "late-and-damaged",
            3,
            NEVER,
            trial -> {
              Upheavals.once(trial);
              Damage.toDataAtRest(trial, List.of(Harm.REPLACED));
            },
            LATE_MESSAGES));
  }
}
