package dev.permacode.simulator.checks;

import dev.permacode.core.env.Address;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Ledger;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.Violation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The checks that workloads report to. Those and the rest also watch the cluster by themselves. */
public record Checks(
    OneCodeEach codes,
    PinnedReads reads,
    WholeLoads loads,
    Recovery recovery,
    AllIsWell allIsWell,
    OldLevels levels,
    ToldOnlyOnceWitnessed told) {
  public static Checks watch(Cluster cluster) {
    AllIsWell allIsWell = new AllIsWell(cluster);
    Checks checks =
        watch(
            cluster,
            cluster.ledger,
            new Recovery(cluster, allIsWell),
            allIsWell,
            new OldLevels(cluster));
    List.of(new OneIdentityEach(cluster), checks.recovery, checks.levels, new CaseSpotter(cluster))
        .forEach(cluster::observe);
    return checks;
  }

  /**
   * For a run that the faults have rightly left to an operator, and that the other checks can't
   * follow further. After a resume, a copy of the cluster must have all that anyone was told, and
   * go on.
   */
  public static void afterAResume(Cluster cluster, List<Checks> ofEachDictionary) {
    Map<Address, Drive.Image> disks = new LinkedHashMap<>();
    cluster.hosts().forEach(host -> disks.put(host.address(), host.drive().imageAfterPowerLoss()));
    Map<Ledger, Integer> versions = new LinkedHashMap<>();
    ofEachDictionary.forEach(each -> versions.put(each.told.ledger, (int) each.told.latestOwed()));
    String failure = new ColdStart(cluster, disks).failureAfterAResume(versions);
    if (!failure.isEmpty()) {
      throw new Violation("AfterAResume", failure);
    }
  }

  /** The same for a further dictionary. */
  public Checks watchToo(Cluster cluster, Ledger ledger) {
    return watch(cluster, ledger, recovery, allIsWell, levels);
  }

  private static Checks watch(
      Cluster cluster, Ledger ledger, Recovery recovery, AllIsWell allIsWell, OldLevels levels) {
    Checks checks =
        new Checks(
            new OneCodeEach(cluster, ledger),
            new PinnedReads(cluster, ledger),
            new WholeLoads(cluster, ledger),
            recovery,
            allIsWell,
            levels,
            new ToldOnlyOnceWitnessed(cluster, ledger));
    List.of(
            new DenseCodes(cluster, ledger),
            checks.loads,
            new DurableOnAMajority(cluster, ledger),
            new DeletesOnlyTheNeedless(cluster, ledger),
            new DrainsAreFinal(cluster, ledger),
            new RacksStayApart(cluster, ledger),
            new ActsOnlyOnceWitnessed(cluster, ledger),
            checks.codes,
            checks.told)
        .forEach(cluster::observe);
    return checks;
  }
}
