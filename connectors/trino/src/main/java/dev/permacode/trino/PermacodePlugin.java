package dev.permacode.trino;

import io.trino.spi.Plugin;
import io.trino.spi.connector.ConnectorFactory;
import java.util.List;
import java.util.Set;

/** The SQL functions on bitmaps of codes, and the connector to dictionaries. */
public final class PermacodePlugin implements Plugin {
  @Override
  public Iterable<ConnectorFactory> getConnectorFactories() {
    return List.of(new DictionaryConnectorFactory());
  }

  @Override
  public Set<Class<?>> getFunctions() {
    return Set.of(
        Scalars.class,
        Aggregates.OfCodes.class,
        Aggregates.Union.class,
        Aggregates.Intersection.class);
  }
}
