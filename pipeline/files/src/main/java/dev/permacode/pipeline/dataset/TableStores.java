package dev.permacode.pipeline.dataset;

import dev.permacode.core.PermacodeException;
import dev.permacode.store.Location;
import java.util.function.Function;

/**
 * How a worker reaches a table's files in an object store. It asks the table's catalog with its own
 * settings, so that no command has to send it a key.
 */
@FunctionalInterface
public interface TableStores {
  TableStores NONE =
      table -> {
        throw PermacodeException.invalid("The worker has no catalog for " + table + ".");
      };

  /**
   * One table's store, with keys that may expire.
   *
   * @param top the table's own folder
   */
  record Store(Location top, Function<String, Location> files) {}

  Store open(String table);
}
