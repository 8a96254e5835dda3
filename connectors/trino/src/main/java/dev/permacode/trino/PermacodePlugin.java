package dev.permacode.trino;

import io.trino.spi.Plugin;
import java.util.Set;

/** The SQL functions on bitmaps of codes. */
public final class PermacodePlugin implements Plugin {
  @Override
  public Set<Class<?>> getFunctions() {
    return Set.of(
        Scalars.class,
        Aggregates.OfCodes.class,
        Aggregates.Union.class,
        Aggregates.Intersection.class);
  }
}
