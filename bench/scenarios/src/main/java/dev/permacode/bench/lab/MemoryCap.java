package dev.permacode.bench.lab;

import dev.permacode.bench.BenchException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Restarts a cluster from cold in a memory cgroup, which counts the page cache too. The cgroup is a
 * child of the benchmark's own, so any limit on the benchmark still holds.
 */
public final class MemoryCap implements Closeable {
  private final Cluster cluster;
  private final Path group;

  public MemoryCap(Cluster cluster) throws IOException {
    this.cluster = cluster;
    Path path = ownGroup().resolve("permacode-bench-" + ProcessHandle.current().pid());
    try {
      group = Files.createDirectory(path);
      group.toFile().deleteOnExit(); // Also after Ctrl-C.
    } catch (IOException e) {
      throw new BenchException("Can't make the memory cgroup " + path + ": " + e);
    }
  }

  private static Path ownGroup() throws IOException {
    String unified = "/";
    for (String line : Files.readAllLines(Path.of("/proc/self/cgroup"))) {
      String[] fields = line.split(":", 3);
      if (fields[1].equals("memory")) {
        return Path.of("/sys/fs/cgroup/memory", fields[2]);
      } else if (fields[1].isEmpty()) {
        unified = fields[2];
      }
    }
    return Path.of("/sys/fs/cgroup", unified);
  }

  public void restartWithin(long bytes) throws IOException {
    Path limit =
        Stream.of("memory.limit_in_bytes", "memory.max")
            .map(group::resolve)
            .filter(Files::exists)
            .findAny()
            .orElseThrow(() -> new BenchException(group + " has no memory controller."));
    Files.writeString(limit, Long.toString(bytes));
    cluster.stop();
    dropFromPageCache(cluster.folder());
    List<String> command =
        new ArrayList<>(
            List.of(
                "sh",
                "-c",
                "echo $$ >\"$0\" && exec \"$@\"",
                group.resolve("cgroup.procs").toString()));
    command.addAll(cluster.startCommand());
    Child.run(command);
  }

  /** Fails if a node has died, or runs outside the cap. */
  public void requireAllNodesInside() throws IOException {
    List<String> inside = Files.readAllLines(group.resolve("cgroup.procs"));
    for (int node = 0; node < cluster.size(); node++) {
      if (!inside.contains(Long.toString(cluster.node(node).pid()))) {
        throw new BenchException("Node " + node + " runs outside " + group + ".");
      }
    }
  }

  /** Only these files: the rest of the machine's cache is left alone. */
  private static void dropFromPageCache(Path folder) throws IOException {
    String drop = "sync \"$0\" && dd if=\"$0\" iflag=nocache count=0 status=none";
    Child.run(
        List.of("find", folder.toString(), "-type", "f", "-exec", "sh", "-c", drop, "{}", ";"));
  }

  @Override
  public void close() throws IOException {
    cluster.stop();
    // A stopped node's threads stay in the group until the kernel has freed their memory.
    for (int triesLeft = 100; ; triesLeft--) {
      try {
        Files.delete(group);
        return;
      } catch (FileSystemException busy) {
        if (triesLeft == 0) {
          throw busy;
        }
        Meter.pause(Duration.ofMillis(100));
      }
    }
  }
}
