package dev.permacode.simulator.workload;

import dev.permacode.client.Permacode;
import dev.permacode.core.protocol.Layout;
import dev.permacode.lifetime.Lifetime;
import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.world.SimProcess;

/** The operator of a {@link Lifetime}, with renames, a drop and a restore; or one of its users. */
final class LifetimeJob extends OperatorJob {
  static final String NAME_PREFIX = "life";

  private final Lifetime lifetime;
  private final boolean isOperator;

  LifetimeJob(Workload workload, Lifetime lifetime, boolean isOperator) {
    super(workload);
    cluster.witness.keepListsOf(origin -> !isNeverDropped(origin));
    this.lifetime = lifetime;
    this.isOperator = isOperator;
  }

  private boolean isNeverDropped(long origin) {
    return cluster.truth.catalog().topology().layouts().stream()
        .map(Layout::spec)
        .anyMatch(spec -> spec.origin() == origin && !spec.name().startsWith(NAME_PREFIX));
  }

  @Override
  boolean attempt(SimProcess process, Permacode client) {
    Lifetime.User user = lifetime.new User(client, chance.anyLong());
    while (!lifetime.isOver()) {
      if (isOperator) {
        lifetime.advance(client);
      } else {
        user.step();
      }
      process.sleep(isOperator ? chance.millis(1, 100) : chance.millis(10, 1_000));
    }
    cluster.coverage.reach(Case.DROPPED_AND_RESTORED);
    return true;
  }
}
