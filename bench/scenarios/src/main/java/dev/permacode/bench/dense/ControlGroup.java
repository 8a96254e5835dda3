package dev.permacode.bench.dense;

import dev.permacode.bench.BenchException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** One node's child of the benchmark's own cgroup. It needs root, and cgroup v1. */
final class ControlGroup {
  private final Path folder;

  ControlGroup(String controller, int node) throws IOException {
    String own =
        Files.readAllLines(Path.of("/proc/self/cgroup")).stream()
            .map(line -> line.split(":", 3))
            .filter(fields -> List.of(fields[1].split(",", -1)).contains(controller))
            .findAny()
            .orElseThrow(() -> new BenchException("Caps need cgroup v1's " + controller + "."))[2];
    String name = "permacode-bench-%d-%d".formatted(ProcessHandle.current().pid(), node);
    folder = Files.createDirectory(Path.of("/sys/fs/cgroup", controller, own, name));
    folder.toFile().deleteOnExit();
  }

  /** The words that run a command in the group. */
  List<String> prefix() {
    return List.of(
        "sh", "-c", "echo $$ >\"$0\" && exec \"$@\"", folder.resolve("cgroup.procs").toString());
  }

  void set(String setting, String value) throws IOException {
    Files.writeString(folder.resolve(setting), value);
  }
}
