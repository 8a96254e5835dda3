package dev.permacode.trino;

import io.airlift.slice.Slice;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.Connector;
import io.trino.spi.connector.ConnectorIndexProvider;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorRecordSetProvider;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorSplit;
import io.trino.spi.connector.ConnectorSplitManager;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.connector.FixedSplitSource;
import io.trino.spi.connector.RecordCursor;
import io.trino.spi.connector.RecordPageSource;
import io.trino.spi.connector.RecordSet;
import io.trino.spi.transaction.IsolationLevel;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/** A catalog in which each dictionary is a table of values and codes. It only reads. */
final class DictionaryConnector implements Connector {
  private static final long CODES_PER_SPLIT = 1 << 20;

  /** Trino sends it to the workers, which have no use for it. */
  public record Transaction(long number) implements ConnectorTransactionHandle {}

  private final Dictionaries dictionaries;
  private final long mostScanned;
  private final AtomicLong transactions = new AtomicLong();
  private final Map<ConnectorTransactionHandle, DictionaryMetadata> open =
      new ConcurrentHashMap<>();

  DictionaryConnector(Dictionaries dictionaries, long mostScanned) {
    this.dictionaries = dictionaries;
    this.mostScanned = mostScanned;
  }

  @Override
  public ConnectorTransactionHandle beginTransaction(
      IsolationLevel level, boolean readOnly, boolean autoCommit) {
    return new Transaction(transactions.incrementAndGet());
  }

  @Override
  public ConnectorMetadata getMetadata(
      ConnectorSession session, ConnectorTransactionHandle transaction) {
    return open.computeIfAbsent(transaction, _ -> new DictionaryMetadata(dictionaries));
  }

  @Override
  public void commit(ConnectorTransactionHandle transaction) {
    open.remove(transaction);
  }

  @Override
  public void rollback(ConnectorTransactionHandle transaction) {
    open.remove(transaction);
  }

  @Override
  public ConnectorSplitManager getSplitManager() {
    return (_, _, table, _, _) -> new FixedSplitSource(splitsOf((DictionaryTable) table));
  }

  private List<DictionarySplit> splitsOf(DictionaryTable table) {
    if (table.keys().isPresent()) {
      return List.of(new DictionarySplit(0, 0));
    }
    long count = Math.min(table.limit(), dictionaries.at(table.version()).count());
    if (count > mostScanned) {
      throw new TrinoException(
          StandardErrorCode.NOT_SUPPORTED,
          ("This query would read all %,d values of %s. To look them up instead, compare value, spelling or code"
                  + " with constants by = or IN, or make one of them the only key of an inner or left join to the dictionary."
                  + " Put any function, such as lower, on the other side. The catalog's %s allows larger scans.")
              .formatted(count, table.version(), DictionaryConnectorFactory.MOST_SCANNED));
    }
    return LongStream.iterate(0, from -> from < count, from -> from + CODES_PER_SPLIT)
        .mapToObj(from -> new DictionarySplit(from, Math.min(count, from + CODES_PER_SPLIT)))
        .toList();
  }

  @Override
  public ConnectorRecordSetProvider getRecordSetProvider() {
    return new ConnectorRecordSetProvider() {
      @Override
      public RecordSet getRecordSet(
          ConnectorTransactionHandle transaction,
          ConnectorSession session,
          ConnectorSplit split,
          ConnectorTableHandle handle,
          List<? extends ColumnHandle> columns) {
        DictionaryTable table = (DictionaryTable) handle;
        DictionarySplit some = (DictionarySplit) split;
        DictionaryRows rows = new DictionaryRows(dictionaries.at(table.version()), columns);
        return table.keys().map(rows::keyedBy).orElseGet(() -> rows.ranked(some.from(), some.to()));
      }
    };
  }

  @Override
  public ConnectorIndexProvider getIndexProvider() {
    return (_, _, version, keys, output) -> {
      DictionaryRows rows = new DictionaryRows(dictionaries.at((PinnedVersion) version), output);
      DictionaryColumn key = (DictionaryColumn) keys.getFirst();
      return wanted -> new RecordPageSource(rows.keyedBy(distinctKeys(key, wanted)));
    };
  }

  /** Trino gives some twice. */
  private static DictionaryTable.Keys distinctKeys(DictionaryColumn column, RecordSet wanted) {
    Set<Long> codes = new LinkedHashSet<>();
    Set<Slice> texts = new LinkedHashSet<>();
    try (RecordCursor keys = wanted.cursor()) {
      while (keys.advanceNextPosition()) {
        if (!keys.isNull(0) && column.equals(DictionaryColumn.CODE)) {
          codes.add(keys.getLong(0));
        } else if (!keys.isNull(0)) {
          texts.add(keys.getSlice(0));
        }
      }
    }
    return new DictionaryTable.Keys(
        column, List.copyOf(codes), texts.stream().map(Slice::getBytes).toList());
  }

  @Override
  public void shutdown() {
    dictionaries.close();
  }
}
