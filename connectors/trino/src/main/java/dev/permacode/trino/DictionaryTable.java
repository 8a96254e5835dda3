package dev.permacode.trino;

import io.trino.spi.connector.ConnectorTableHandle;
import java.util.List;
import java.util.Optional;

/**
 * A version's table, and what the query has let it leave out. Trino still applies every condition
 * itself.
 *
 * @param keys the rows that a condition has named, if it has
 * @param limit how many rows are enough
 */
public record DictionaryTable(PinnedVersion version, Optional<Keys> keys, long limit)
    implements ConnectorTableHandle {
  /** Cells of one column: its codes, or else its texts. */
  public record Keys(DictionaryColumn column, List<Long> codes, List<byte[]> texts) {
    @Override
    public String toString() {
      return "by " + column.name();
    }
  }
}
