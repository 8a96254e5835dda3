package dev.permacode.simulator.checks;

import dev.permacode.simulator.cluster.Cluster;
import java.util.List;

/** The checks that workloads report to. Those and the rest also watch the cluster by themselves. */
public record Checks(
    OneCodeEach codes,
    PinnedReads reads,
    WholeLoads loads,
    Recovery recovery,
    AllIsWell allIsWell,
    ToldOnlyOnceWitnessed told) {
  public static Checks watch(Cluster cluster) {
    AllIsWell allIsWell = new AllIsWell(cluster);
    Checks checks =
        new Checks(
            new OneCodeEach(cluster),
            new PinnedReads(cluster),
            new WholeLoads(cluster),
            new Recovery(cluster, allIsWell),
            allIsWell,
            new ToldOnlyOnceWitnessed(cluster));
    List.of(
            new DenseCodes(cluster),
            checks.loads,
            new DurableOnAMajority(cluster),
            new DeletesOnlyTheNeedless(cluster),
            new OneIdentityEach(cluster),
            new DrainsAreFinal(cluster),
            checks.codes,
            checks.recovery,
            checks.told,
            new CaseSpotter(cluster))
        .forEach(cluster::observe);
    return checks;
  }
}
