package dev.permacode.trino;

import dev.permacode.client.Mark;
import io.trino.spi.connector.ConnectorIndexHandle;

/** One version of a dictionary, as the coordinator names it to the workers. */
public record PinnedVersion(String name, long id, String mark) implements ConnectorIndexHandle {
  @Override
  public String toString() {
    return name + " at version " + Mark.parse(mark).version();
  }
}
