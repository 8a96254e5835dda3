package dev.permacode.server;

import dev.permacode.core.env.HeapMemory;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.Memory;
import java.nio.file.Path;

/** For tests that destroy a file for good, which a node would otherwise mend from its cache. */
final class CachelessDisk extends LocalDisk {
  CachelessDisk(Path folder) {
    super(folder);
  }

  @Override
  public Memory newCacheMemory(long bytes) {
    return new HeapMemory(0);
  }
}
