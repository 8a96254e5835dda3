package dev.permacode.client;

import dev.permacode.client.load.Excess;
import dev.permacode.client.load.LargeLoadQueue;
import dev.permacode.client.load.Participation;
import dev.permacode.client.load.Waves;
import dev.permacode.client.load.WriterRun;
import dev.permacode.client.read.Lookups;
import dev.permacode.client.routing.Router;
import dev.permacode.client.routing.ShardMap;
import dev.permacode.client.values.Intake;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.PhaseLog;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.LoadState;
import dev.permacode.core.protocol.Routing;
import dev.permacode.core.protocol.SickLinks;
import dev.permacode.core.protocol.Version;
import dev.permacode.core.security.Identity;
import dev.permacode.core.values.Fraction;
import dev.permacode.core.values.RowTally;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.ValueKind;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One writer's run of a load: fill streams, {@link #commit}, then read their codes. */
public final class Load implements AutoCloseable {
  private static final Duration LEAST_REPORT_TIMEOUT = Duration.ofSeconds(2);

  /** Longer than the coordinator takes to give the part of a dead run to another. */
  private static final Duration RIVAL_IS_ALIVE = Duration.ofSeconds(5);

  /** More would cost a stand-in with a cold cache longer than a late link takes. */
  private static final int FEW_ROWS = 4096;

  private final ShardMap shardMap;
  private final Scheduler scheduler;
  private final LoadOptions options;
  private final Router router;
  private final WriterRun run;
  private final Waves waves;
  private final Participation participation;
  private final Excess excess;
  private final Snapshot base;
  private final Intake intake;
  private final boolean committedBefore;
  private final Map<String, Duration> phases = new LinkedHashMap<>();
  private final LongAdder batches = new LongAdder();
  private long phaseStartNanos;
  private boolean withdrawn;
  private @Nullable RowTally sent;
  private @Nullable LoadResult result;
  private Crew preparedCrew = Crew.NONE;

  /** The contributions that the result answers for. */
  private Set<Long> settledRuns = Set.of();

  Load(ShardMap shardMap, Lookups lookups, LoadOptions options, Optional<Identity> caller) {
    this.shardMap = shardMap;
    this.scheduler = shardMap.context.scheduler();
    this.phaseStartNanos = scheduler.nanoTime();
    this.options = options;
    this.router = Router.forPart(shardMap, options.part(), options.parts());
    this.participation =
        new Participation(shardMap, router, options, caller.map(Identity::name).orElse(""));
    this.committedBefore = participation.committed().isPresent();
    WriterRun.Start start =
        new WriterRun.Start(
            participation.run, participation.base.head(), committedBefore, options.wantCodes());
    this.run =
        new WriterRun(shardMap, router, shardMap.context.newSpool(), start, participation::attempt);
    this.waves = run.waves;
    this.excess = new Excess(shardMap, router, participation, options);
    participation.reportWork(() -> 1 + batches.sum() + run.framesSent());
    try {
      this.base =
          new Snapshot(
              shardMap,
              lookups.onBehalfOf(caller),
              participation.base,
              participation.values,
              options.reading());
      this.intake = base.newIntake(!committedBefore);
      if (intake.needsSpellings() && options.part() == 0) {
        base.surveyor.survey().ifPresent(shardMap.context::ask);
      }
    } catch (RuntimeException | Error failure) {
      close();
      throw failure;
    }
    var unused = participation.endedElsewhere.thenAccept(waves::fail);
    if (!committedBefore && options.parts() == 1) {
      LargeLoadQueue queue = new LargeLoadQueue(shardMap.context, participation);
      run.chooseBaseIfLarge(() -> participation.noteLaterBase(queue.awaitTurn()));
    }
    endPhase("begin");
  }

  public String id() {
    return options.id();
  }

  /**
   * The newest version when this began; or the load's own, if its id was committed already. If that
   * had only just been committed, this waits until it is confirmed.
   */
  public Snapshot base() {
    participation.awaitWitnessOfBase();
    return base;
  }

  /** For judging rows. The witness may lack it, so none of its codes may be shown. */
  Snapshot hiddenBase() {
    return base;
  }

  /** After the commit: its own version, under this run's rule. */
  Snapshot committedVersion() {
    return base.movedOnTo(participation.committed().orElseThrow().lineage());
  }

  /** The rule for values that this run applies, with its own reading. A rerun has its version's. */
  public Rule rule() {
    return base.rule();
  }

  /**
   * Gives up because of something in the input. The load's other parts then fail within seconds,
   * with this reason, where {@link #close} alone leaves them waiting for this part to be run again.
   */
  public void refuse(String reason) {
    participation.explain(reason);
    close();
  }

  public RowStream newStream() {
    return newStream(Origin.UNNAMED);
  }

  public RowStream newStream(Origin origin) {
    boolean mayDoubt = rule().kind() == ValueKind.UUID && options.wantCodes() && !committedBefore;
    DoubtedRows doubted = mayDoubt ? new DoubtedRows(waves.spool, this::committedVersion) : null;
    return new RowStream(waves, intake, origin, batches::increment, this::unfinished, doubted);
  }

  /**
   * Returns once every part's strings are committed as one version. Every stream must have ended.
   *
   * <p>{@code OUTCOME_UNKNOWN} means that the load may have committed, or did: run it again with
   * the same id. After any other failure, this writer's strings were not committed.
   */
  public LoadResult commit() {
    return commit(preparedCrew);
  }

  /**
   * Stages the strings and has every condition checked, but commits nothing. Every stream must have
   * ended. Then {@link #commit}, which checks again, or {@link #close} for a dry run.
   */
  public Prepared prepare() {
    return prepare(preparedCrew);
  }

  /**
   * Sends the last strings, for a caller that has yet to decide. Nothing can be committed before
   * {@link #commit}. Every stream must have ended.
   */
  public void sendAhead() {
    deliver(preparedCrew, true, tally -> tally);
  }

  /**
   * Like {@link #prepare()}, with the strings of the crew's contributions too. {@link #commit()}
   * keeps them.
   */
  public Prepared prepare(Crew crew) {
    preparedCrew = crew;
    Optional<LoadState.Checked> checked = deliver(crew, true);
    long invalid = Objects.requireNonNull(sent).invalid();
    if (checked.isEmpty()) {
      LoadResult earlier = commit(crew);
      return new Prepared(
          earlier.version(), waves.rows(), waves.nulls(), invalid, earlier.added(), earlier.size());
    }
    Head parent = checked.get().parent();
    long added = checked.get().added();
    return new Prepared(
        parent.version() + 1, waves.rows(), waves.nulls(), invalid, added, parent.size() + added);
  }

  /** What other processes need to {@linkplain Dictionary#contribute contribute} to this part. */
  public Ticket ticket() {
    // Others now read for this part, and how far they are is not known here.
    participation.reportWork(() -> 0);

    LoadState open =
        new LoadState.Open(
            participation.attempt(),
            participation.base,
            router.choice.strikes(),
            shardMap.edition(),
            0,
            "",
            participation.values,
            0,
            Optional.empty(),
            false);
    return Ticket.of(
        shardMap.spec,
        participation.committed().map(LoadState.class::cast).orElse(open),
        options.reading());
  }

  /** Whether the id is committed with another run's strings, which may differ from these (R5). */
  public boolean wasCommittedByAnother() {
    return participation.committed().filter(load -> !load.includes(run.id)).isPresent();
  }

  /** Like {@link #commit()}, with the strings of the crew's contributions too. */
  public LoadResult commit(Crew crew) {
    if (result == null) {
      deliver(crew, false);
      result = fetchCodes(crew, Objects.requireNonNull(sent));
    } else {
      requireInVersion(() -> settledRuns.containsAll(runsOf(crew)) || isAllIn(crew), crew);
    }
    return result;
  }

  /** Returns the check of a load that is withheld, or nothing once the id is committed. */
  private Optional<LoadState.Checked> deliver(Crew crew, boolean withheld) {
    Optional<LoadState.Checked> checked =
        deliver(
            crew,
            withheld,
            tally -> awaitLeader(committedBefore ? Crew.NONE : crew, tally, withheld));
    endPhase("commit");
    return checked;
  }

  private <T> T deliver(Crew crew, boolean withheld, Function<RowTally, T> onceSent) {
    if (withdrawn) {
      throw new IllegalStateException("This load has failed or been closed.");
    } else if (sent == null) {
      waves.seal();
      endPhase("read");
    }
    RowTally read = sent == null ? intake.tally() : sent;
    try {
      if (sent != null && !committedBefore) {
        // Once nothing is withheld, any heartbeat can commit the runs that it names.
        enlist(receiptsOf(crew), sent);
      }
      participation.withhold(withheld);
      if (sent == null) {
        sent = sendLastWave(crew, read);
      }
      return onceSent.apply(sent);
    } catch (RuntimeException | Error failure) {
      // A crew is the caller's code and may throw anything, before the commit or after it.
      withdrawn = true;
      if (participation.withdraw()) {
        throw failure;
      }
      throw unfinished(failure);
    }
  }

  private RowTally sendLastWave(Crew crew, RowTally read) {
    if (committedBefore) {
      waves.sendLastWave(false);
      return read;
    }
    List<Receipt.Facts> receipts = receiptsOf(crew);
    enlist(receipts, read);
    if (options.parts() == 1 && receipts.isEmpty() && waves.rows() <= FEW_ROWS) {
      router.choice.avoid(SickLinks.State.LATE);
    }
    // Every node would be sent every part's list of shards, so only a lone part has one.
    participation.announceSending(
        options.parts() == 1 ? Optional.of(waves.keepToTouchedShards()) : Optional.empty());
    waves.sendLastWave(true);
    PhaseLog.ended("offer", waves.rows());
    sent = run.withLookups(read);
    enlist(receipts, sent);
    return sent;
  }

  private void requireInVersion(BooleanSupplier hasEveryString, Crew crew) {
    LoadState.Committed committed = participation.committed().orElseThrow();
    Version version = committed.version();
    boolean complete;
    Set<Long> runs;
    try {
      requireOwnRule(committed.values().rule().id());
      complete = hasEveryString.getAsBoolean();
      runs = runsOf(crew);
    } catch (RuntimeException | Error failure) {
      throw unfinished(failure);
    }
    if (!complete) {
      throw new PermacodeException(
          Kind.MISSING,
          "Load '"
              + id()
              + "' is committed as version "
              + version.version()
              + ", and this input has strings that are not in it. Load them with another id.");
    }
    if (wasCommittedByAnother()) {
      checkShareOfRerun(crew, Objects.requireNonNull(sent));
    }
    settledRuns = runs;
  }

  private static Set<Long> runsOf(Crew crew) {
    return receiptsOf(crew).stream().map(Receipt.Facts::run).collect(Collectors.toSet());
  }

  private LoadResult fetchCodes(Crew crew, RowTally tally) {
    LoadState.Committed committed = participation.committed().orElseThrow();
    Version version = committed.version();
    requireInVersion(
        () -> run.fetchCodes(committed) && (!wasCommittedByAnother() || isAllIn(crew)), crew);
    endPhase("codes");
    return new LoadResult(
        id(),
        version.version(),
        waves.rows(),
        waves.nulls(),
        tally.invalid(),
        version.added(),
        version.size(),
        Arrays.stream(router.choice.strikes().counts()).sum(),
        Collections.unmodifiableMap(phases),
        Mark.of(shardMap.spec, committed.lineage()));
  }

  private void checkShareOfRerun(Crew crew, RowTally own) {
    if (!crew.checksItsOwnStrings()) {
      tallyOf(receiptsOf(crew), own).ifPresent(all -> checkShare(all.rows(), all.invalid()));
    } else if (rule().maxInvalid().equals(Fraction.NONE)) {
      // Some of the rows may exceed any other share.
      checkShare(own.rows(), own.invalid());
    }
  }

  /**
   * Refuses more invalid rows than the rule allows, unless this part was committed with just so
   * many. The writer of a crew that {@linkplain Crew#checksItsOwnStrings checks its own strings}
   * calls this with all of their rows if {@link #wasCommittedByAnother}, since no leader has judged
   * them then.
   */
  public void checkShare(long rows, long invalid) {
    Fraction share = rule().maxInvalid();
    if (share.allows(invalid, rows) || excess.wasCommitted(rows, invalid)) {
      return;
    }
    throw PermacodeException.invalid(
        ("Load '%s' is committed, and this input has invalid values in %d of %d rows, where its"
                + " rule allows %s. Give it that load's input and options, or use another id. To"
                + " get the codes that there are, use `permacode encode --missing null`.")
            .formatted(id(), invalid, rows, share));
  }

  private boolean isAllIn(Crew crew) {
    if (crew.checksItsOwnStrings() || crew.receipts().isEmpty()) {
      return true;
    }
    crew.deliver(crew.receipts(), ticket());
    List<Long> standings = crew.receipts().stream().map(each -> each.facts().attempt()).toList();
    if (standings.contains(Receipt.NOT_ALL_IN_VERSION)) {
      return false;
    } else if (standings.stream().allMatch(each -> each == Receipt.ALL_IN_VERSION)) {
      return true;
    }
    throw PermacodeException.unavailable(
        "Another run has committed this id, and the crew has not shown that its strings are in that version.");
  }

  private Optional<LoadState.Checked> awaitLeader(Crew crew, RowTally tally, boolean withheld) {
    deliverAstray(crew, participation.attempt(), router.choice.routing().digest());
    endPhase("join");
    Deadline deadline = shardMap.context.newDeadline();
    Deadline rivalLives = new Deadline(scheduler, RIVAL_IS_ALIVE);
    long steps = 0;
    int resendings = 0;
    String waitingFor = "";
    while (participation.committed().isEmpty()) {
      if (deadline.passed()) {
        throw PermacodeException.unavailable(
            ("The load made no progress for "
                    + shardMap.context.options().timeout().toSeconds()
                    + " s. "
                    + waitingFor)
                .strip());
      }
      if (enlist(receiptsOf(crew), tally)) {
        deadline.restart();
      }
      long attempt = participation.attempt();
      Routing routing = router.choice.routing();
      long startNanos = scheduler.nanoTime();
      if (resendAstray(crew, attempt, routing)) {
        // Sending again is no progress, but a large load must be given the time for it: all
        // of it for each replica that may fail, and then half, so that nodes that fail in turn end
        // it.
        boolean isFree = ++resendings <= shardMap.spec.replicas();
        deadline.extend(scheduler.since(startNanos).dividedBy(isFree ? 1 : 2));
        continue;
      }
      Duration timeout = Collections.max(List.of(deadline.left(), LEAST_REPORT_TIMEOUT));
      if (participation.reportDelivered(attempt, routing.digest(), timeout)
          instanceof LoadState.Open open) {
        if (open.steps() > steps) {
          deadline.restart();
        }
        steps = open.steps();
        waitingFor = open.waitingFor().isEmpty() ? waitingFor : open.waitingFor();
        if (!withheld || open.checked().isEmpty()) {
          rivalLives.restart();
        } else if (rivalLives.passed()
            || LongStream.of(open.checked().get().runs()).anyMatch(id -> id == run.id)) {
          return open.checked();
        } else {
          // Another run has the part. To wait for its commit could be to wait for each other.
          scheduler.sleep(Call.HOLD);
          deadline.restart();
        }
      }
    }
    return Optional.empty();
  }

  private boolean resendAstray(Crew crew, long attempt, Routing routing) {
    boolean resent;
    try {
      resent = run.resendAstray(attempt, routing);
      resent |= excess.resendAstray(attempt, routing);
    } catch (PermacodeException e) {
      // What was staged earlier may commit meanwhile, and nodes then turn the pieces away.
      if (e.kind() == Kind.UNAVAILABLE && participation.committed().isPresent()) {
        return true;
      }
      throw e;
    }
    return deliverAstray(crew, attempt, routing.digest()) || resent;
  }

  /** Learns what the crew has learnt, and names its runs. Returns whether they have changed. */
  private boolean enlist(List<Receipt.Facts> receipts, RowTally own) {
    for (Receipt.Facts receipt : receipts) {
      requireOwnRule(receipt.rule());
      router.choice.merge(receipt.strikes());
      shardMap.catchUpWith(receipt.revision());
    }
    Optional<RowTally> all = tallyOf(receipts, own);
    LongStream declared =
        all.stream()
            .filter(
                it -> options.parts() > 1 && !rule().maxInvalid().allows(it.invalid(), it.rows()))
            .mapToLong(it -> excess.declare(it.rows(), it.invalid()));
    return participation.nameCrew(
        LongStream.concat(receipts.stream().mapToLong(Receipt.Facts::run), declared).toArray(),
        // The leader must not judge a tally that lacks its lookups.
        sent == null ? Optional.empty() : all);
  }

  private static List<Receipt.Facts> receiptsOf(Crew crew) {
    return crew.receipts().stream().map(Receipt::facts).toList();
  }

  /** Empty until every contribution has all of its rows. */
  private static Optional<RowTally> tallyOf(List<Receipt.Facts> receipts, RowTally own) {
    List<RowTally> tallies =
        Stream.concat(Stream.of(own), receipts.stream().flatMap(each -> each.tally().stream()))
            .toList();
    return tallies.size() > receipts.size() ? Optional.of(RowTally.sum(tallies)) : Optional.empty();
  }

  private void requireOwnRule(long id) {
    if (id != participation.values.rule().id()) {
      throw PermacodeException.invalid(
          "The dictionary's rule for values was altered while the load's rows were being read.");
    }
  }

  /** Calls on the contributions that are not where this routing wants them, if there are any. */
  private boolean deliverAstray(Crew crew, long attempt, long routing) {
    List<Receipt> astray =
        crew.receipts().stream().filter(receipt -> !receipt.isAt(attempt, routing)).toList();
    if (!astray.isEmpty()) {
      crew.deliver(astray, ticket());
    }
    return !astray.isEmpty();
  }

  PermacodeException unfinished(Throwable cause) {
    return unfinished(cause, id(), participation.committed().map(LoadState.Committed::version));
  }

  static PermacodeException unfinished(Throwable cause, String id, Optional<Version> committed) {
    String reason = cause instanceof PermacodeException ? cause.getMessage() : cause + ".";
    String outcome =
        committed
            .map(version -> "The load did commit, as version " + version.version())
            .orElse("The load may have committed");
    return new PermacodeException(
        Kind.OUTCOME_UNKNOWN,
        reason + " " + outcome + ": run it again with the id '" + id + "'.",
        cause);
  }

  private void endPhase(String name) {
    phases.merge(name, scheduler.since(phaseStartNanos), Duration::plus);
    phaseStartNanos = scheduler.nanoTime();
    PhaseLog.ended(name, waves.rows());
  }

  /**
   * Frees temporary files, so read the codes first. Before a commit, it withdraws from the load.
   */
  @Override
  public void close() {
    if (!withdrawn) {
      withdrawn = true;
      participation.withdraw();
    }
    excess.close();
    waves.close();
  }
}
