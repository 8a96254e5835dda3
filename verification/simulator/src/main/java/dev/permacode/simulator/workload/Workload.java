package dev.permacode.simulator.workload;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Permacode;
import dev.permacode.client.RowStream;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.lifetime.Lifetime;
import dev.permacode.simulator.checks.Checks;
import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Ledger;
import dev.permacode.simulator.cluster.Settings;
import dev.permacode.simulator.world.Chance;
import dev.permacode.simulator.world.MemoryLocation;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.Violation;
import dev.permacode.store.Location;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The clients of one dictionary. All of them use the production library. */
public final class Workload {
  final Cluster cluster;
  final Ledger ledger;
  final Chance chance;
  final Checks checks;
  final Values values;

  private final Location backup = new MemoryLocation();
  private final List<LoadJob> jobs = new ArrayList<>();
  private final List<OperatorJob> operations = new ArrayList<>();

  public Workload(Cluster cluster, Checks checks) {
    this(cluster, cluster.ledger, checks, new Values(cluster.chance));
  }

  private Workload(Cluster cluster, Ledger ledger, Checks checks, Values values) {
    this.cluster = cluster;
    this.ledger = ledger;
    this.chance = cluster.chance;
    this.checks = checks;
    this.values = values;
  }

  /** Creates a further dictionary. It has the same strings and load ids, so that a mix-up shows. */
  public Workload inAnotherDictionary() {
    Ledger its = cluster.addLedger();
    Workload another = new Workload(cluster, its, checks.watchToo(cluster, its), values);
    another.createDictionary();
    return another;
  }

  public Checks checks() {
    return checks;
  }

  public void createDictionary() {

    checks
        .recovery()
        .await(
            () ->
                cluster.hosts().stream()
                    .filter(host -> cluster.memberAt(host).isEmpty())
                    .map(host -> host.name() + " joining")
                    .toList());
    SimProcess operator = cluster.newClient("admin");
    operator.execute(
        () -> {
          try (Permacode client = cluster.connect(operator, ClientOptions.defaults())) {
            client.create(ledger.dictionary, options());
          }
          operator.kill();
        });
    checks.recovery().await(() -> operator.isAlive() ? List.of("no dictionary") : List.of());
  }

  /** Starts some loads within the span, and readers that last a little longer. */
  public void start(Duration span) {
    for (int loads = chance.oneIn(6) ? chance.between(8, 12) : chance.between(1, 5);
        loads > 0;
        loads--) {
      Duration delay = chance.within(span);
      cluster.world.after(delay, newJob()::start);
    }
    if (chance.oneIn(3)) {
      Duration delay = chance.within(span);
      for (int producers = chance.between(1, 3); producers > 0; producers--) {
        operations.add(new AssignJob(this));
        operations.getLast().launch(delay);
      }
    }
    for (int readers = chance.between(1, 2); readers > 0; readers--) {
      new Reader(this).readFor(span.plusSeconds(2));
    }
    if (chance.oneIn(4)) {
      checks.allIsWell().askAfter(chance.within(span));
    }
  }

  /** Starts an import within the span, and now and then a rival. Each is followed by a resume. */
  public void startImports(Duration span) {
    for (int left = chance.pickOf(1, 1, 2); left > 0; left--) {
      start(new ImportJob(this), span);
    }
  }

  public void startErasure(Duration span) {
    start(new EraseJob(this), span);
  }

  /** The last one must have finished. */
  public void startBackup(Duration span) {
    start(new BackupJob(this, backup), span);
  }

  private DictionaryOptions options() {
    Settings settings = cluster.settings;
    return DictionaryOptions.defaults()
        .withShards(settings.shards())
        .withReplicas(settings.replicas())
        .withSeed(settings.hashSeed())
        .withHashBits(settings.hashBits())
        .withFirstCode(settings.firstCode());
  }

  /** Starts the life of a further dictionary, which no ledger follows. */
  public void startLifetime(Duration span) {
    Lifetime lifetime =
        new Lifetime(
            LifetimeJob.NAME_PREFIX + operations.size(),
            options(),
            new MemoryLocation(),
            (what, met, detail) -> {
              if (!met) {
                throw new Violation("Lifetime", "it is not so that " + what + ": " + detail);
              }
            });
    List.of(true, false, false)
        .forEach(
            isOperator -> start(new LifetimeJob(this, lifetime, isOperator), span.dividedBy(4)));
  }

  private void start(OperatorJob job, Duration span) {
    operations.add(job);
    job.launch(chance.within(span));
  }

  /** Starts one load, and gives it the time to finish. */
  public void loadWithin(Duration limit) {
    LoadJob job = newJob();
    job.start();
    cluster.world.runUntil(job::isFinished, limit);
  }

  void commitOneMore() {
    int before = cluster.ledger.latest();
    newJob().start();
    checks.recovery().await(() -> cluster.ledger.latest() > before ? unfinished() : List.of("it"));
    cluster.clients().forEach(SimProcess::kill);
  }

  LoadJob newJob() {
    return newJob(values::rows);
  }

  LoadJob newJob(Supplier<List<@Nullable String>> input) {
    jobs.add(new LoadJob(this, "load-" + (jobs.size() + 1), input));
    return jobs.getLast();
  }

  public boolean isFinished() {
    return unfinished().isEmpty();
  }

  public List<String> unfinished() {
    return Stream.concat(
            jobs.stream().filter(job -> !job.isFinished()).map(LoadJob::id),
            operations.stream()
                .filter(job -> !job.isFinished())
                .map(job -> job.getClass().getSimpleName()))
        .toList();
  }

  Permacode connect(SimProcess process) {
    return cluster.connect(
        process,
        ClientOptions.defaults()
            .withTimeout(chance.millis(3_000, 30_000))
            .withMemoryBytes(chance.pickOf(1 << 10, 16 << 10, 64 << 20)));
  }

  /** Adds the rows in batches, now and then with a wait between two. */
  void feed(SimProcess process, RowStream stream, List<@Nullable String> rows) {
    for (int from = 0, to; from < rows.size(); from = to) {
      to = Math.min(rows.size(), from + chance.between(1 + rows.size() / 4, 1 + rows.size()));
      stream.add(Strings.of(rows.subList(from, to)));
      if (chance.oneIn(4)) {
        process.sleep(chance.millis(1, 500));
      }
    }
    stream.end();
  }

  static Codes drain(RowStream stream) {
    LongStream.Builder all = LongStream.builder();
    for (Codes batch; (batch = stream.nextCodes()) != null; ) {
      Arrays.stream(batch.array()).forEach(all);
    }
    return new Codes(all.build().toArray());
  }

  /** A fault may cost a client an answer. Any other failure ends the run. */
  void tolerate(SimProcess process, PermacodeException failure) {
    cluster.world.log(
        process.name(), () -> "fails, " + failure.kind() + ": " + failure.getMessage());
    switch (failure.kind()) {
      case UNAVAILABLE, OUTCOME_UNKNOWN, DISK_FULL, DAMAGED -> {}
      default -> {
        if (!cluster.truth.explains(process, failure.getMessage())) {
          throw failure;
        }
        cluster.coverage.reach(Case.LOAD_HELD_FOR_AN_IMPORT);
      }
    }
  }
}
