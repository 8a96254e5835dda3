package dev.permacode.cli.local;

import dev.permacode.cli.support.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** An empty mount point looks like a new folder, but the machine's own tables may know better. */
public record MountTable(Path wanted, Path mounted) {
  public static final MountTable SYSTEM =
      new MountTable(Path.of("/etc/fstab"), Path.of("/proc/self/mounts"));

  /** Whether the folder belongs on a file system that is not mounted. */
  public boolean lacksMountOf(Path folder) {
    try {
      Path real = Folders.real(folder);
      return depthOfMount(wanted, real) > depthOfMount(mounted, real);
    } catch (IOException noTables) {
      return false;
    }
  }

  private static int depthOfMount(Path table, Path folder) throws IOException {
    return Files.readAllLines(table).stream()
        .map(line -> line.strip().split("\\s+", -1))
        .filter(fields -> fields.length > 1 && !fields[0].startsWith("#"))
        .map(fields -> Path.of(fields[1].replace("\\040", " ")))
        .filter(folder::startsWith)
        .mapToInt(Path::getNameCount)
        .max()
        .orElse(0);
  }
}
