package dev.permacode.simulator.workload;

import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.checks.Recovery;
import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.world.DiskError;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.storage.StoredFile;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A load is staged on one node alone and then aborted, while that node loses its other files and
 * has no room to repair them. The load's file must go, since its room may be what the repair needs.
 */
public final class DeadFileDrill implements Observer {
  private final Cluster cluster;
  private final Host host;
  private final List<String> committedFiles;
  private final SimProcess writer;
  private boolean staged;
  private boolean over;

  private DeadFileDrill(Cluster cluster, Host host) {
    this.cluster = cluster;
    this.host = host;
    this.committedFiles = host.drive().packs();
    this.writer = cluster.newClient("writer");
  }

  /** The cluster must be whole. */
  public static void run(Workload workload) {
    Cluster cluster = workload.cluster;
    if (cluster.settings.majority() < 2) {
      return;
    }
    DeadFileDrill drill = new DeadFileDrill(cluster, cluster.chance.pick(cluster.hosts()));
    cluster.world.log("FAULT", () -> "only " + drill.host.name() + " has room, for one more file");
    cluster.observe(drill);
    drill.writer.execute(() -> drill.load(workload));
    Recovery recovery = workload.checks.recovery();
    recovery.await(
        () ->
            drill.writer.isAlive() || !cluster.truth.catalog().attempts().isEmpty()
                ? List.of("a load with no room")
                : List.of());
    recovery.awaitNoAbortedLoadOn(drill.host);
    drill.over = true;
    cluster.coverage.reachIf(
        drill.staged && !drill.committedFiles.isEmpty(), Case.R8_ABORTED_WHILE_A_SHARD_IS_BEHIND);
  }

  private void load(Workload workload) {
    try (Permacode client = workload.connect(writer)) {
      List<String> rows = IntStream.range(0, 20).mapToObj(row -> "never committed " + row).toList();
      client.dictionary(Cluster.DICTIONARY).load(Strings.of(rows));
    } catch (PermacodeException failure) {
      workload.tolerate(writer, failure);
    }
    writer.kill();
  }

  @Override
  public void disk(SimProcess process, String operation, String file) {
    if (over || !file.contains(StoredFile.SUFFIX)) {
      return;
    }
    Host user = cluster.host(process.name()).orElseThrow();
    if (operation.equals("write") && (staged || !user.equals(host))) {
      user.drive().failNext(DiskError.NO_ROOM);
    } else if (operation.equals("rename") && user.equals(host) && !staged) {
      staged = true;
      cluster.noteHarm(host);
      committedFiles.forEach(host.drive()::loseFile);
      writer.kill();
    }
  }
}
