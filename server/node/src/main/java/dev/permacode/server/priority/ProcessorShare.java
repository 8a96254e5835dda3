package dev.permacode.server.priority;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Linux shares cores among control groups or sessions first, and only then among their threads. So
 * a process with a share of its own loses nothing to others by lowering some of its threads.
 */
final class ProcessorShare {
  private static final int SESSION_AFTER_NAME = 3;

  private ProcessorShare() {}

  /** For the process whose folder is {@code proc/self} under the root. In doubt it is not. */
  static boolean isOwn(Path root) {
    try {
      String stat = Files.readString(root.resolve("proc/self/stat"));
      String pid = stat.substring(0, stat.indexOf(' '));
      String session =
          stat.substring(stat.lastIndexOf(") ") + 2).split(" ", -1)[SESSION_AFTER_NAME];
      for (String line : Files.readAllLines(root.resolve("proc/self/cgroup"))) {
        String[] fields = line.split(":", 3);
        Path group = Path.of(fields[2].substring(1));
        if (List.of(fields[1].split(",", -1)).contains("cpu") && !fields[2].equals("/")) {
          return isAlone(pid, root.resolve("sys/fs/cgroup/cpu").resolve(group));
        } else if (fields[1].isEmpty()) {
          Path top = root.resolve("sys/fs/cgroup");
          for (Path at = top.resolve(group);
              at != null && at.startsWith(top);
              at = at.getParent()) {
            if (Files.exists(at.resolve("cpu.weight"))) {
              return at.equals(top.resolve(group)) && isAlone(pid, at);
            }
          }
        }
      }
      // Sessions count only outside such groups.
      return session.equals(pid)
          && Files.readString(root.resolve("proc/sys/kernel/sched_autogroup_enabled"))
              .startsWith("1");
    } catch (IOException notSuchASystem) {
      return false;
    }
  }

  private static boolean isAlone(String pid, Path group) throws IOException {
    return Files.readAllLines(group.resolve("cgroup.procs")).equals(List.of(pid));
  }
}
