package dev.permacode.cli.commands;

import dev.permacode.cli.support.Table;
import dev.permacode.cli.support.Times;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.protocol.ClusterStatus.DictionaryStatus;
import dev.permacode.core.protocol.ClusterStatus.LoadStatus;
import dev.permacode.core.protocol.ClusterStatus.NodeStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import picocli.CommandLine.Command;

@Command(description = "Show the nodes, dictionaries and running loads, and what is wrong.")
final class StatusCommand extends ClientCommand {
  /** A larger cluster lists only the nodes that are special or need attention. */
  private static final int MOST_NODES_LISTED = 32;

  @Override
  void run(Permacode permacode) {
    ClusterStatus status = permacode.status();
    if (status.leader().isEmpty()) {
      printer.print(status, "Loads can't commit.");
      throw PermacodeException.unavailable(String.join(" ", status.problems()));
    }
    List<String> blocks = new ArrayList<>();
    blocks.add(
        "%s. %d of %d nodes are up."
            .formatted(
                status.ready() ? "Loads can commit" : "Loads can't commit",
                status.nodes().stream().filter(NodeStatus::up).count(),
                status.nodes().size()));
    if (!status.problems().isEmpty()) {
      blocks.add(String.join("\n", status.problems()));
    }
    if (status.newestFormatLevel() > status.formatLevel()) {
      blocks.add(upgrade(status));
    }
    blocks.add(nodes(status));
    if (!status.workers().isEmpty()) {
      blocks.add(workers(status.workers()));
    }
    if (!status.dictionaries().isEmpty()) {
      blocks.add(dictionaries(status.dictionaries()));
    }
    List<DictionaryStatus> purging =
        status.dictionaries().stream().filter(each -> each.purgeByMillis() > 0).toList();
    if (!purging.isEmpty()) {
      blocks.add(purges(purging));
    }
    if (!status.loads().isEmpty()) {
      blocks.add(loads(status.loads()));
    }
    printer.print(status, String.join("\n\n", blocks));
  }

  private static String upgrade(ClusterStatus status) {
    int newest = status.newestFormatLevel();
    return "The cluster is at format level %d, and %d of %d nodes know level %d. Once all do, run 'permacode upgrade'."
        .formatted(
            status.formatLevel(),
            status.nodes().stream().filter(node -> node.newestFormatLevel() == newest).count(),
            status.nodes().size(),
            newest);
  }

  private static String nodes(ClusterStatus status) {
    Table table = new Table("NODE", "STATE", "ROLE", "RACK", "REPLICAS", "BEHIND", "MB", "CHECKED");
    int unlisted = 0;
    for (NodeStatus node :
        status.nodes().stream().sorted(Comparator.comparing(NodeStatus::address)).toList()) {
      boolean ordinary =
          node.up() && !node.voter() && !node.draining() && node.replicasBehind() == 0;
      if (ordinary && status.nodes().size() > MOST_NODES_LISTED) {
        unlisted++;
        continue;
      }
      table.add(
          node.address(),
          (node.up() ? "up" : "down") + (node.draining() ? ", draining" : ""),
          node.address().equals(status.leader()) ? "leader" : node.voter() ? "voter" : "-",
          node.rack().isEmpty() ? "-" : node.rack(),
          node.replicas(),
          node.replicasBehind(),
          node.bytes() / 1_000_000,
          node.checked());
    }
    return table
        + (unlisted == 0 ? "" : "\nand " + unlisted + " healthy nodes, which --json lists.");
  }

  private static String workers(List<ClusterStatus.WorkerStatus> workers) {
    Table table = new Table("WORKER", "STATE", "ROOTS", "BACKUP ROOTS");
    List<ClusterStatus.WorkerStatus> listed =
        workers.stream()
            .filter(worker -> !worker.up() || workers.size() <= MOST_NODES_LISTED)
            .toList();
    listed.forEach(
        worker ->
            table.add(
                worker.address(),
                worker.up() ? "up" : "down",
                String.join(" ", worker.roots()),
                String.join(" ", worker.backupRoots())));
    int unlisted = workers.size() - listed.size();
    return table
        + (unlisted == 0 ? "" : "\nand " + unlisted + " workers that are up, which --json lists.");
  }

  private static String dictionaries(List<DictionaryStatus> dictionaries) {
    Table table =
        new Table(
            "DICTIONARY",
            "VERSION",
            "SIZE",
            "SHARDS",
            "REPLICAS",
            "DEGRADED",
            "NO MAJORITY",
            "MOVING");
    for (DictionaryStatus each : dictionaries) {
      table.add(
          each.name(),
          each.version(),
          each.size(),
          each.shards(),
          each.replicas(),
          each.shardsDegraded(),
          each.shardsWithoutMajority(),
          each.replicasMoving());
    }
    return table.toString();
  }

  private static String purges(List<DictionaryStatus> dictionaries) {
    Table table = new Table("ERASED FROM", "PURGE BY", "STATE", "MB TO REWRITE");
    for (DictionaryStatus each : dictionaries) {
      table.add(
          each.name(),
          String.valueOf(Times.instant(each.purgeByMillis())),
          each.purgeByMillis() > System.currentTimeMillis() ? "in time" : "due",
          Math.ceilDiv(each.bytesToPurge(), 1_000_000));
    }
    return table.toString();
  }

  private static String loads(List<LoadStatus> loads) {
    Table table = new Table("LOAD", "DICTIONARY", "PARTS", "PHASE", "WAITING FOR");
    for (LoadStatus load : loads) {
      table.add(load.loadId(), load.dictionary(), load.parts(), load.phase(), load.waitingFor());
    }
    return table.toString();
  }
}
