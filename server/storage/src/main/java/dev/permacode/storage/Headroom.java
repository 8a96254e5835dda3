package dev.permacode.storage;

import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * The free space that strings must leave to the catalog. Without room for its log, no node could be
 * added and no shard moved, so a full cluster would stay full.
 */
public record Headroom(Path data, Path catalog, Predicate<String> isSetAside)
    implements LongSupplier {
  private static final long LEAST_GROWTH_BYTES = 1 << 20;
  private static final long MOST_GROWTH_BYTES = 64 << 20;
  private static final int DISK_PER_GROWTH_BYTE = 1000;

  /** Enough to write the log and a snapshot anew, after they have grown. */
  @Override
  public long getAsLong() {
    long present =
        Arrays.stream(Objects.requireNonNullElse(catalog.toFile().listFiles(), new File[0]))
            .filter(file -> !isSetAside.test(file.getName()))
            .mapToLong(File::length)
            .sum();
    long share = data.toFile().getTotalSpace() / DISK_PER_GROWTH_BYTE;
    return 2 * present + Math.clamp(share, LEAST_GROWTH_BYTES, MOST_GROWTH_BYTES);
  }
}
