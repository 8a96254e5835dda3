package dev.permacode.faults.trials;

import dev.permacode.faults.cluster.Folders;
import dev.permacode.faults.cluster.Harm;
import dev.permacode.faults.cluster.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Harms the files of two running nodes of three, and wipes the third in a cold start. Each step
 * waits until status and verify say that all is well, so nothing is lost unless they miss
 * something.
 */
final class Damage {
  private Damage() {}

  /** Every file at once, while loads and merges go on. */
  static void underLoad(Trial trial) throws IOException {
    for (Harm harm : Harm.all()) {
      round(trial, harm, node -> node.folder, _ -> true);
    }
  }

  /** With no loads, no merge puts a damaged file out of the way, and no reader finds it. */
  static void toDataAtRest(Trial trial, List<Harm> harms) throws IOException {
    trial.workload.stop();
    for (Harm harm : harms) {
      round(trial, harm, Node::data, _ -> true);
    }
  }

  /** One kind of file at a time, since the repair of one may rewrite the others. */
  static void toCatalogAtRest(Trial trial) throws IOException {
    trial.workload.stop();
    Scenarios.loadUntilSnapshots(trial, () -> {});
    List<String> kinds =
        Folders.files(trial.leader().catalog()).stream().map(Damage::kindOf).distinct().toList();
    for (Harm harm : Harm.all()) {
      for (String kind : kinds) {
        round(trial, harm, Node::catalog, file -> kindOf(file).equals(kind));
      }
    }
  }

  private static String kindOf(Path file) {
    return file.getFileName().toString().replaceAll("[-0-9a-f]*[0-9][-0-9a-f]*", "#");
  }

  private static void round(
      Trial trial, Harm harm, Function<Node, Path> part, Predicate<Path> chosen)
      throws IOException {
    trial.audit.awaitProgress();
    Node spared = trial.anyOf(trial.cluster.nodes);
    for (Node victim : trial.cluster.nodes) {
      if (!victim.equals(spared)) {
        trial.audit.awaitHealing();
        List<Path> files = Folders.files(part.apply(victim)).stream().filter(chosen).toList();
        trial.recorder.fault(
            "while running: " + harm.name(),
            victim + " " + files.stream().map(Damage::kindOf).distinct().toList());
        for (Path file : files) {
          harm.befall(file, trial.random.split());
        }
      }
    }
    trial.audit.awaitHealing();
    // What is added to a file that has lost its name would be lost too.
    trial.audit.awaitProgress();
    trial.coldStarts.without(spared);
  }
}
