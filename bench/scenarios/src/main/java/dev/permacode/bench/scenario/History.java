package dev.permacode.bench.scenario;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.data.Input;
import dev.permacode.bench.lab.Cluster;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Meter;
import dev.permacode.bench.lab.Report;
import dev.permacode.client.Permacode;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** What a long history costs. */
@Command(
    name = "history",
    description =
        "Hours, small loads, a decode, and a voter's memory and restart, with few versions and many.")
public final class History extends Scenario {
  private static final int RESTARTS = 3;
  private static final int SCATTERED = 100_000;

  @Option(names = "--versions", description = "Default: 604800, a week of one a second.")
  private int versions = 604_800;

  @Option(names = "--hours", description = "Before, and again after. Default: 3.")
  private int hours = 3;

  @Option(names = "--loads", description = "Of 1,000 rows, before and after. Default: 200.")
  private int loads = 200;

  @Option(
      names = "--backup-heap",
      paramLabel = "<MB>",
      description = "End with backups, an erasure and a restore, whose commands have this heap.")
  private int backupHeap;

  @Override
  String run(Lab lab, Report report) throws IOException {
    Map<String, Double> young = measure("young", lab, report);
    if (lab.version() >= versions) {
      return "the kept dictionary has " + lab.version() + " versions already";
    }
    report.add(
        "ageing",
        lab.measure(
                () -> {
                  lab.age(versions);
                  return true;
                })
            .figures());
    Map<String, Double> aged = measure("aged", lab, report);
    if (backupHeap > 0) {
      backUpAndRestore(lab, report);
    }
    return young.keySet().stream()
        .map(
            name ->
                name
                    + " "
                    + Figures.show(aged.getOrDefault(name, 0.0) / young.getOrDefault(name, 0.0)))
        .collect(Collectors.joining(", ", "with " + versions + " versions, against few: ", ""));
  }

  private Map<String, Double> measure(String age, Lab lab, Report report) throws IOException {
    Cluster cluster = lab.cluster();
    Map<String, Double> found = new LinkedHashMap<>();
    try (SmallLoader loader = new SmallLoader(lab)) {
      found.put(
          "small load", report.add(age + " small loads", loader.loadAndCheck(loads)).get("p50_ms"));
    }
    found.put(
        "hour", Figures.median(lab.timedHours(age + " hour", hours, report)).get(Figures.WALL));
    found.put("decode", report.add(age + " decode", decodeScattered(lab)).get(Figures.WALL));
    int voter = (cluster.leader() + 1) % cluster.size();
    Figures memory =
        new Figures()
            .with("heap_mb", cluster.liveHeapBytes(voter) / 1e6)
            .with("resident_mb", cluster.residentBytes(voter) / 1e6);
    found.put("heap", report.add(age + " voter", memory).get("heap_mb"));
    found.put("resident memory", memory.get("resident_mb"));
    List<Figures> restarts = new ArrayList<>();
    for (int run = 1; run <= RESTARTS; run++) {
      restarts.add(report.add(age + " restart " + run, restart(cluster, voter)));
    }
    found.put("restart", Figures.median(restarts).get(Figures.WALL));
    return found;
  }

  /** The backup after an erasure reads all of the earlier one's lists. */
  private void backUpAndRestore(Lab lab, Report report) throws IOException {
    String name = Lab.DICTIONARY;
    Path backup = Files.createDirectories(lab.subfolder("backups")).resolve(name);
    report.add("full backup", inHeap(lab, "backup", name, "--to", backup));
    Input erased = lab.write("erased", lab.traffic().distinct(0, 10));
    lab.cluster().run("erase", name, erased.folder(), "--confirm", name, "--purge-within", "30d");
    report.add("backup after an erasure", inHeap(lab, "backup", name, "--to", backup));
    lab.cluster().run("drop", name, "--confirm", name);
    report.add("restore", inHeap(lab, "restore", name, "--from", backup));
    lab.cluster().run("verify", name);
  }

  private Figures inHeap(Lab lab, Object... words) throws IOException {
    return lab.measure(() -> lab.cluster().runInHeap(backupHeap, words)).figures();
  }

  /** By a new client, which must first learn of the version that each code is in. */
  private static Figures decodeScattered(Lab lab) throws IOException {
    long[] ids =
        new SplittableRandom(lab.version()).longs(SCATTERED, 0, lab.ledger().size()).toArray();
    Codes codes = new Codes(LongStream.of(ids).map(lab.ledger()::code).toArray());
    Strings expected = lab.traffic().speller().spellAll(ids);
    try (Permacode client = lab.cluster().connect()) {
      long start = System.nanoTime();
      Strings decoded = client.dictionary(Lab.DICTIONARY).latest().decode(codes);
      double seconds = Meter.secondsSince(start);
      if (!IntStream.range(0, SCATTERED).allMatch(row -> decoded.equal(row, expected, row))) {
        throw new BenchException("A code decoded to another id.");
      }
      return new Figures().with(Figures.WALL, seconds);
    }
  }

  /** From the start command until the status shows the killed node up, with nothing to catch up. */
  private static Figures restart(Cluster cluster, int node) throws IOException {
    ProcessHandle killed = cluster.node(node);
    killed.destroyForcibly();
    killed.onExit().join();
    if (cluster.size() > 1) {
      cluster.awaitNodeSeenDown();
    }
    long start = System.nanoTime();
    cluster.start();
    cluster.awaitHealthy();
    return new Figures()
        .with(Figures.WALL, Meter.secondsSince(start))
        .with("heap_mb", cluster.liveHeapBytes(node) / 1e6)
        .with("resident_mb", cluster.residentBytes(node) / 1e6);
  }
}
