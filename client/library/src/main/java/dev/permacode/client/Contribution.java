package dev.permacode.client;

import dev.permacode.client.load.WriterRun;
import dev.permacode.client.read.Lookups;
import dev.permacode.client.routing.Router;
import dev.permacode.client.routing.ShardMap;
import dev.permacode.client.values.Intake;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Spool;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.LoadState;
import dev.permacode.core.protocol.Routing;
import dev.permacode.core.protocol.RuleState;
import dev.permacode.core.protocol.Strikes;
import dev.permacode.core.protocol.Version;
import dev.permacode.core.values.RowTally;
import dev.permacode.core.values.ValueKind;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Strings that go straight to the shards, for a load that another process commits. No call waits
 * for the commit or for other contributions, and none of the strings is committed unless the
 * writer's {@link Crew} lists a receipt for them.
 *
 * <p>Streams may be filled at once. The other calls are for one thread at a time.
 */
public final class Contribution implements AutoCloseable {
  private final ShardMap shardMap;
  private final Router router;
  private final WriterRun run;
  private final Snapshot readIn;
  private final Intake intake;
  private final boolean mayDoubt;
  private final long rule;
  private volatile long attempt;
  private volatile boolean sealed;

  /** It is there once the last wave is sent. */
  private volatile Optional<RowTally> tally = Optional.empty();

  /** It is there once codes are fetched. */
  private volatile Optional<LoadState.Committed> committed = Optional.empty();

  Contribution(ShardMap shardMap, Lookups lookups, Spool spool, Ticket ticket, boolean wantCodes) {
    LoadState state = ticket.state(shardMap.spec);
    this.shardMap = shardMap;
    this.router = Router.forBulk(shardMap);
    Lineage base;
    RuleState values;
    if (state instanceof LoadState.Open open) {
      base = open.lineage();
      values = open.values();
      follow(open);
    } else {
      LoadState.Committed load = (LoadState.Committed) state;
      base = load.lineage();
      values = load.values();
    }
    long id = shardMap.context.scheduler().randomLong();
    WriterRun.Start start = new WriterRun.Start(id, base.head(), false, wantCodes);
    this.rule = values.rule().id();
    this.readIn = new Snapshot(shardMap, lookups, base, values, ticket.reading());
    this.intake = readIn.newIntake(true);
    this.mayDoubt = wantCodes && readIn.rule().kind() == ValueKind.UUID;
    this.run = new WriterRun(shardMap, router, spool, start, () -> attempt);
    if (state instanceof LoadState.Committed load) {
      run.onlyLookUpIn(load.version().head());
    }
  }

  private void follow(LoadState.Open load) {
    attempt = load.attempt();
    follow(shardMap, router, load);
  }

  static void follow(ShardMap shardMap, Router router, LoadState.Open load) {
    router.choice.merge(load.strikes());
    shardMap.follow(load.edition());
  }

  /** Keeps away from the nodes that have failed another contribution to the same load. */
  public void learnFrom(Contribution other) {
    router.choice.merge(other.router.choice.strikes());
  }

  public RowStream newStream() {
    return newStream(Origin.UNNAMED);
  }

  public RowStream newStream(Origin origin) {
    DoubtedRows doubted =
        mayDoubt ? new DoubtedRows(run.waves.spool, this::committedVersion) : null;
    return new RowStream(run.waves, intake, origin, () -> {}, this::unreadCodes, doubted);
  }

  private Snapshot committedVersion() {
    return readIn.movedOnTo(committed.orElseThrow().lineage());
  }

  /** A receipt that only names this contribution. The writer will ask it to deliver. */
  public Receipt promise() {
    return receipt(Receipt.NOT_DELIVERED);
  }

  /** Frees the memory of the strings that wait to be sent, by sending them now. */
  public void sendEarly() {
    run.waves.sendEarly();
  }

  private Receipt receipt(long standing) {
    return Receipt.of(new Receipt.Facts(run.id, standing, 0, Strikes.NONE, 0, rule, tally));
  }

  /**
   * Sends whatever is not yet where the ticket wants it, or after the commit checks that it is all
   * in the version. Every stream must have ended.
   */
  public Receipt deliver(Ticket ticket) {
    LoadState state = ticket.state(shardMap.spec);
    if (!(state instanceof LoadState.Open open)) {
      return state instanceof LoadState.Committed load ? check(load) : promise();
    }
    follow(open);
    finish();
    return settle(
        shardMap, router, attempt, promise(), routing -> run.resendAstray(attempt, routing));
  }

  /**
   * Sends a run's pieces until none is astray, and says so. Failing that, it returns the old
   * receipt.
   */
  static Receipt settle(
      ShardMap shardMap, Router router, long attempt, Receipt old, Predicate<Routing> sendAstray) {
    Receipt.Facts facts = old.facts();
    Deadline deadline = shardMap.context.newDeadline();
    while (true) {
      long revision = shardMap.topology().revision();
      Routing routing = router.choice.routing();
      if (!sendAstray.test(routing)) {
        return Receipt.of(
            new Receipt.Facts(
                facts.run(),
                attempt,
                routing.digest(),
                routing.strikes(),
                revision,
                facts.rule(),
                facts.tally()));
      } else if (deadline.passed()) {
        // Nodes keep failing in turn. The writer knows how long that may go on.
        return old;
      }
    }
  }

  private Receipt check(LoadState.Committed load) {
    run.onlyLookUpIn(load.version().head());
    finish();
    boolean allIn =
        load.includes(run.id) || (load.values().rule().id() == rule && run.isAllIn(load));
    return receipt(allIn ? Receipt.ALL_IN_VERSION : Receipt.NOT_ALL_IN_VERSION);
  }

  private void finish() {
    if (tally.isPresent()) {
      return;
    } else if (sealed) {
      throw PermacodeException.unavailable(
          "This contribution lost its strings when a delivery failed. Make a new one for the same input.");
    }
    run.waves.seal();
    sealed = true;
    run.waves.sendLastWave(true);
    tally = Optional.of(run.withLookups(intake.tally()));
  }

  /**
   * Makes the streams' codes readable, given a ticket from after the commit. Returns false, and no
   * row has a code, if this was not committed and has strings that are not in the version, or read
   * them by another rule.
   */
  public boolean fetchCodes(Ticket ticket) {
    if (tally.isEmpty() || !(ticket.state(shardMap.spec) instanceof LoadState.Committed load)) {
      throw new IllegalStateException("Codes come only after a delivery and the commit.");
    }
    committed = Optional.of(load);
    try {
      return load.values().rule().id() == rule && run.fetchCodes(load);
    } catch (PermacodeException failure) {
      throw unreadCodes(failure);
    }
  }

  private PermacodeException unreadCodes(PermacodeException cause) {
    Version version = committed.orElseThrow().version();
    return Load.unfinished(cause, version.loadId(), Optional.of(version));
  }

  /** Frees memory and temporary files, so read the codes first. What was delivered stays so. */
  @Override
  public void close() {
    run.waves.close();
  }
}
