package dev.permacode.bench.dense;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Meter;
import dev.permacode.bench.lab.Report;
import dev.permacode.client.LoadResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** One of 256 shards, alone on a node that has its share of a dense machine's cache. */
@Command(
    name = "dense-shard",
    description =
        "One shard after a year: its hours with little cache, restarts, and a lost index.")
public final class DenseShard implements Callable<Integer> {
  private static final int NEW = 98_000;
  private static final int RETURNING = 78_000;
  private static final int KEYS_IN_A_CALL = 1000;

  /** A shard's share of the cache on six machines. */
  private static final int USUAL_MIB = 1340;

  private static final int SMALL_MIB = 323;

  /** This has no room for filters, so the node searches as a stand-in does. */
  private static final int COLD_MIB = 96;

  private static final int LEAST_MIB = 4;

  /** The most that a node puts in a slice. A scaled shard has as many slices as a full one. */
  private static final int SLICE_ENTRIES = 1 << 26;

  /** On average, young runs have one string for so many in a shard's old level. */
  private static final int OLD_PER_YOUNG = 32;

  /** A shard is folded before it has grown by so many times that. */
  private static final int MOST_GROWTH = 4;

  private static final int HOURS_IN_A_LOAD = 10;
  private static final int ERASED_IDS = 20;
  private static final String FOLD_BEGINS = "Folding the index";
  private static final String FOLD_ENDS = "Folded the index";

  /** A shard's share of a disk of 300,000 reads and 3 GB a second, on six machines. */
  private static final DiskCap.Rates DISK = new DiskCap.Rates(7000, 70_000_000);

  /** Its share of 12 cores. */
  private static final double CORES = 12 / 43.0;

  /** What this benchmark's floor charges for a direct read of one page. */
  private static final double CORE_SECONDS_PER_READ = 14e-6;

  private static final int BYTES_PER_READ = 4096;

  /** The rows of the report. */
  enum Row {
    USUAL,
    SMALL,
    COLD,
    RESTART,
    LOST,
    MERGE,
    YOUNG,
    FOLD;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  @Option(names = "--scale", description = "1, the default, is 98,000 new strings an hour.")
  private double scale = 1;

  @Option(names = "--rows", split = ",", description = "${COMPLETION-CANDIDATES}. Default: all.")
  private Set<Row> rows = EnumSet.allOf(Row.class);

  @Option(
      names = "--capped",
      description = "Give the node a shard's share of the disk and, in hours, of the cores.")
  private boolean capped;

  @Mixin private RigOptions options = new RigOptions();
  @Spec private CommandSpec spec = CommandSpec.create();

  private int scaled(long full) {
    return (int) Math.max(1, Math.round((double) full * scale));
  }

  private int cacheMib(int full) {
    return Math.max(LEAST_MIB, scaled(full));
  }

  private DiskCap.Rates disk() {
    return new DiskCap.Rates(scaled(DISK.reads()), scaled(DISK.bytes()));
  }

  @Override
  public Integer call() throws IOException {
    Report report =
        new Report(spec.commandLine().getOut(), spec.commandLine().getErr(), options.json);
    Past past = new Past(options.workload, 1, 1, options.versions, scaled(NEW));
    try (Rig rig = new Rig(options, past, capped)) {
      if (scale != 1) {
        rig.nodes.javaOptions = "-Dpermacode.sliceEntries=" + scaled(SLICE_ENTRIES);
      }
      rig.prepare(cacheMib(USUAL_MIB), report);
      report.add("stored", rig.stored());
      report.add("floor of an hour", floor());
      for (Row row : EnumSet.copyOf(rows)) {
        rig.nodes.capDisks(disk());
        switch (row) {
          case USUAL -> hoursWith(USUAL_MIB, "usual cache", rig, report);
          case SMALL -> hoursWith(SMALL_MIB, "small cache", rig, report);
          case COLD -> hoursWith(COLD_MIB, "cold", rig, report);
          case RESTART -> restart(rig, report);
          case LOST -> loseIndex(rig, report);
          case MERGE -> hourBesideAMerge(rig, report);
          case YOUNG -> addYoungRuns(rig, past, report);
          case FOLD -> growUntilAFold(rig, past, report);
        }
      }
    }
    report.finish(past.size() + " strings; every answer checked");
    return 0;
  }

  /** One read of one page for each returning string. */
  private Figures floor() {
    double reads = scaled(RETURNING);
    return withDiskSeconds(
        new Figures()
            .with("reads", reads)
            .with("read_gb", reads * BYTES_PER_READ / 1e9)
            .with(Figures.CORE, reads * CORE_SECONDS_PER_READ));
  }

  private Figures withDiskSeconds(Figures used) {
    return used.with("disk_s", disk().secondsFor(used.get("reads"), used.get("read_gb") * 1e9));
  }

  private Figures hour(Rig rig, int returning) throws IOException {
    Supplier<LoadResult> load = rig.calls().hour(scaled(NEW), returning);
    rig.nodes.capCores(CORES);
    Figures used =
        rig.measure(
            () -> {
              var _ = load.get();
            });
    rig.nodes.capCores(0);
    return withDiskSeconds(used);
  }

  private void hoursWith(int mib, String label, Rig rig, Report report) throws IOException {
    rig.nodes.stop();
    double ready = rig.start(cacheMib(mib));
    double quiet = ready + rig.nodes.awaitQuiet();
    Figures start = new Figures().with("ready_s", ready).with("quiet_s", quiet);
    report.add(label + ", start", start.with(rig.nodes.usage().getFirst().figures()));
    report.add(label + ", first hour", hour(rig, scaled(RETURNING)));
    List<Figures> hours = new ArrayList<>();
    for (int number = 1; number <= options.hours; number++) {
      rig.nodes.awaitQuiet();
      hours.add(report.add(label + ", worst hour " + number, hour(rig, scaled(RETURNING))));
    }
    report.addSpread(label + ", worst hour", hours);
    rig.nodes.awaitQuiet();
    report.add(label + ", new strings only", hour(rig, 0));
    rig.nodes.awaitQuiet();
    int keys = Math.min(KEYS_IN_A_CALL, scaled(RETURNING));
    report.add(
        label + ", pinned reads",
        new Figures()
            .with("encode_reads_a_key", rig.measure(rig.calls().encode(keys)).get("reads") / keys)
            .with("decode_reads_a_key", rig.measure(rig.calls().decode(keys)).get("reads") / keys)
            .with("floor", 1));
    report.add(label + ", heap", rig.heap());
  }

  /** The hour comes as soon as the node is ready, beside whatever it still has to do. */
  private void restart(Rig rig, Report report) throws IOException {
    rig.nodes.stop();
    Figures ready = new Figures().with("ready_s", rig.start(cacheMib(USUAL_MIB)));
    report.add("restart, hour at once", ready.with(hour(rig, scaled(RETURNING))));
    rig.nodes.awaitQuiet();
  }

  /** A machine that loses one file has its whole disk to build that with. */
  private void loseIndex(Rig rig, Report report) throws IOException {
    rig.nodes.stop();
    rig.nodes.capDisks(DiskCap.Rates.UNLIMITED);
    Path largest = rig.indexFiles().getFirst();
    Figures lost = new Figures().with("lost_gb", (double) Files.size(largest) / 1e9);
    Files.delete(largest);
    long start = System.nanoTime();
    lost.with("ready_s", rig.start(cacheMib(USUAL_MIB)));
    var _ = rig.calls().hour(scaled(NEW), scaled(RETURNING)).get();
    lost.with("loaded_s", Meter.secondsSince(start));
    rig.nodes.awaitQuiet();
    report.add("largest index file lost", lost.with(rig.nodes.usage().getFirst().figures()));
  }

  /** An erasure stands for a merge, since it rewrites large files in the same way. */
  private void hourBesideAMerge(Rig rig, Report report) throws IOException {
    rig.calls().erase(ERASED_IDS);
    report.add("hour beside a merge", hour(rig, scaled(RETURNING)));
    rig.nodes.capDisks(DiskCap.Rates.UNLIMITED);
    report.add("rest of the merge", new Figures().with(Figures.WALL, rig.nodes.awaitQuiet()));
  }

  private void loadTenHours(Rig rig) {
    var _ = rig.calls().hour(HOURS_IN_A_LOAD * scaled(NEW), 0).get();
  }

  /** How many such loads give the shard as many young strings as it has on average. */
  private int loadsToMeanAge(Past past) {
    return (int) (past.size() / OLD_PER_YOUNG / scaled(NEW) / HOURS_IN_A_LOAD);
  }

  /** A forged shard has just been folded, which is its best state. */
  private void addYoungRuns(Rig rig, Past past, Report report) throws IOException {
    rig.nodes.capDisks(DiskCap.Rates.UNLIMITED);
    for (int load = 0; load < loadsToMeanAge(past); load++) {
      loadTenHours(rig);
    }
    rig.nodes.awaitQuiet();
    rig.nodes.capDisks(disk());
    hoursWith(COLD_MIB, "young runs, cold", rig, report);
    hoursWith(USUAL_MIB, "young runs, usual cache", rig, report);
  }

  /** A machine seldom folds two shards at once, so only the hours are held to the shard's share. */
  private void growUntilAFold(Rig rig, Past past, Report report) throws IOException {
    long begun = rig.nodes.timesLogged(FOLD_BEGINS);
    long ended = rig.nodes.timesLogged(FOLD_ENDS);
    rig.nodes.capDisks(DiskCap.Rates.UNLIMITED);
    for (int load = 0; rig.nodes.timesLogged(FOLD_BEGINS) == begun; load++) {
      if (load > MOST_GROWTH * loadsToMeanAge(past)) {
        throw new BenchException("The shard has grown by an eighth, and no fold has begun.");
      }
      loadTenHours(rig);
    }
    Nodes.Usage before = rig.nodes.usage().getFirst();
    long start = System.nanoTime();
    rig.nodes.capDisks(disk());
    report.add("hour beside a fold", hour(rig, scaled(RETURNING)));
    rig.nodes.capDisks(DiskCap.Rates.UNLIMITED);
    while (rig.nodes.timesLogged(FOLD_ENDS) == ended) {
      Meter.pause(Duration.ofMillis(100));
    }
    Figures fold = rig.nodes.usage().getFirst().since(before).figures();
    report.add("the fold and that hour", fold.with(Figures.WALL, Meter.secondsSince(start)));
    rig.nodes.capDisks(disk());
    report.add("hour right after the fold", hour(rig, scaled(RETURNING)));
  }
}
