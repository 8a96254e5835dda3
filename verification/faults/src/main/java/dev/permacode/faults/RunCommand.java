package dev.permacode.faults;

import dev.permacode.faults.clients.Gateway;
import dev.permacode.faults.cluster.FailingCalls;
import dev.permacode.faults.cluster.Feature;
import dev.permacode.faults.cluster.Folders;
import dev.permacode.faults.cluster.Store;
import dev.permacode.faults.trials.Plan;
import dev.permacode.faults.trials.Trial;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "run", description = "Start clusters on this machine, fail them, and check.")
final class RunCommand implements Callable<Integer> {
  private static final int LEAST_FAULTS = 1000;
  private static final int LEAST_LOADS = 2000;

  @Option(names = "--quick", description = "Four small trials, in about a minute.")
  boolean quick;

  @Option(names = "--only", paramLabel = "TRIAL", split = ",", description = "Just these trials.")
  List<String> only = new ArrayList<>();

  @Option(names = "--seed", description = "Chooses the faults and the strings.")
  long seed = 1;

  @Option(names = "--at-once", paramLabel = "N", description = "Clusters side by side.")
  int atOnce = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 6);

  @Option(names = "--keep", description = "Keep the files of clean trials too.")
  boolean keep;

  private final Verdict verdict = new Verdict();

  @Override
  public Integer call() throws Exception {
    if (!Gateway.hasFlight()) {
      System.out.println("Flight is left out. Run bin/install-python to have it checked.");
    }
    Path folder = Files.createTempDirectory("permacode-faults-").toRealPath();
    List<Plan> plans = quick ? Plan.quick() : Plan.full();
    List<Future<Boolean>> trials = new ArrayList<>();
    try (ExecutorService pool = Executors.newFixedThreadPool(atOnce)) {
      for (Plan plan : plans) {
        long own = seed * 100 + plans.indexOf(plan);
        if (!only.isEmpty() && !only.contains(plan.name())) {
          continue;
        }
        if (plan.features().contains(Feature.FAILING_CALLS) && FailingCalls.library().isEmpty()) {
          System.out.println(plan.name() + " is left out. Install gcc to have it run.");
        } else if (plan.features().contains(Feature.S3) && Store.program().isEmpty()) {
          System.out.println(
              plan.name() + " is left out. Install MinIO, as .ci/run does, to have it run.");
        } else {
          trials.add(pool.submit(() -> run(plan, folder.resolve(plan.name()), own)));
        }
      }
    }
    boolean clean = true;
    for (Future<Boolean> trial : trials) {
      clean &= trial.get();
    }
    if (clean && !keep) {
      Folders.delete(folder);
    } else {
      System.out.println("Records, logs and nodes' folders are in " + folder);
    }
    boolean whole = !quick && only.isEmpty();
    return whole ? verdict.conclude(LEAST_FAULTS, LEAST_LOADS) : verdict.conclude(1, 1);
  }

  private boolean run(Plan plan, Path folder, long trialSeed) throws IOException {
    Trial.run(plan, Faults.permacode(), folder, trialSeed);
    boolean clean = verdict.judge(folder.resolve(Trial.RECORD));
    if (clean && !keep) {
      Folders.delete(folder);
    }
    return clean;
  }
}
