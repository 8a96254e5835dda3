package dev.permacode.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Where local folders really are, as first found, so that each is looked up once. Thread-safe. */
public final class RealFolders {
  private final Map<Path, Path> known = new ConcurrentHashMap<>();

  Path of(Path folder) throws IOException {
    Path real = known.get(folder);
    if (real == null) {
      real = new LocalFile(folder).real().path();
      known.put(folder, real);
    }
    return real;
  }
}
