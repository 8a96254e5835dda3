package dev.permacode.faults.cluster;

import dev.permacode.core.env.Address;
import dev.permacode.faults.clients.Recorder;
import java.nio.file.Path;

/** One node's process and folder. */
public final class Node extends Daemon {
  public static final int ZONES = 3;

  public final int index;
  public final Address address;
  public final Path folder;
  public final FailingCalls disk;

  Node(
      int index,
      Address address,
      Path folder,
      FailingCalls disk,
      ProcessBuilder command,
      Recorder recorder) {
    super(address.host(), command, Path.of(folder + ".log"), recorder);
    this.index = index;
    this.address = address;
    this.folder = folder;
    this.disk = disk;
  }

  /** It is told of that only with {@link Feature#ZONES}. */
  public int zone() {
    return index % ZONES;
  }

  public Path catalog() {
    return folder.resolve("catalog");
  }

  public Path data() {
    return folder.resolve("data");
  }

  /** A place beside the node's folder. */
  public Path sibling(String ending) {
    return folder.resolveSibling(folder.getFileName() + ending);
  }
}
