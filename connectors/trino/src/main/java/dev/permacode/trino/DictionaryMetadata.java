package dev.permacode.trino;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Snapshot;
import io.airlift.slice.Slice;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorResolvedIndex;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.ConnectorTableMetadata;
import io.trino.spi.connector.ConnectorTableVersion;
import io.trino.spi.connector.Constraint;
import io.trino.spi.connector.ConstraintApplicationResult;
import io.trino.spi.connector.LimitApplicationResult;
import io.trino.spi.connector.PointerType;
import io.trino.spi.connector.RelationColumnsMetadata;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.predicate.Domain;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.SmallintType;
import io.trino.spi.type.TinyintType;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One transaction's view of the dictionaries, in which each has one latest version. */
final class DictionaryMetadata implements ConnectorMetadata {
  static final String SCHEMA = "default";

  /** A range of codes is looked up if it has no more, and is otherwise part of a scan. */
  private static final int MOST_CODES_IN_RANGES = 100_000;

  private final Dictionaries dictionaries;
  private final Map<String, Optional<PinnedVersion>> latest = new ConcurrentHashMap<>();

  DictionaryMetadata(Dictionaries dictionaries) {
    this.dictionaries = dictionaries;
  }

  @Override
  public List<String> listSchemaNames(ConnectorSession session) {
    return List.of(SCHEMA);
  }

  @Override
  public List<SchemaTableName> listTables(ConnectorSession session, Optional<String> schema) {
    return dictionaries.names().stream()
        .filter(_ -> schema.orElse(SCHEMA).equals(SCHEMA))
        .map(name -> new SchemaTableName(SCHEMA, name))
        .distinct()
        .toList();
  }

  @Override
  public Iterator<RelationColumnsMetadata> streamRelationColumns(
      ConnectorSession session,
      Optional<String> schema,
      UnaryOperator<Set<SchemaTableName>> filter) {
    return filter.apply(Set.copyOf(listTables(session, schema))).stream()
        .map(table -> RelationColumnsMetadata.forTable(table, columns()))
        .iterator();
  }

  private static List<ColumnMetadata> columns() {
    return DictionaryColumn.ALL.stream().map(DictionaryColumn::metadata).toList();
  }

  @Override
  public @Nullable ConnectorTableHandle getTableHandle(
      ConnectorSession session,
      SchemaTableName table,
      Optional<ConnectorTableVersion> start,
      Optional<ConnectorTableVersion> end) {
    if (!table.getSchemaName().equals(SCHEMA)) {
      return null;
    }
    Optional<PinnedVersion> pinned =
        end.isPresent()
            ? pin(table.getTableName(), it -> it.at(numberOf(end.get())))
            : latest.computeIfAbsent(table.getTableName(), name -> pin(name, Dictionary::latest));
    return pinned.map(it -> new DictionaryTable(it, Optional.empty(), Long.MAX_VALUE)).orElse(null);
  }

  private static long numberOf(ConnectorTableVersion version) {
    boolean isInteger =
        List.of(BigintType.BIGINT, IntegerType.INTEGER, SmallintType.SMALLINT, TinyintType.TINYINT)
            .contains(version.getVersionType());
    if (version.getPointerType() != PointerType.TARGET_ID || !isInteger) {
      throw new TrinoException(
          StandardErrorCode.NOT_SUPPORTED,
          "Give a version by its number, as in FOR VERSION AS OF 7.");
    }
    return (Long) version.getVersion();
  }

  private Optional<PinnedVersion> pin(String table, Function<Dictionary, Snapshot> version) {
    return dictionaries
        .named(table)
        .map(
            it ->
                Dictionaries.asking(
                    () -> {
                      // First, since it may follow the name to another dictionary.
                      String mark = version.apply(it).mark().toString();
                      return new PinnedVersion(table, it.id(), mark);
                    }));
  }

  @Override
  public ConnectorTableMetadata getTableMetadata(
      ConnectorSession session, ConnectorTableHandle table) {
    String name = ((DictionaryTable) table).version().name();
    return new ConnectorTableMetadata(new SchemaTableName(SCHEMA, name), columns());
  }

  @Override
  public Map<String, ColumnHandle> getColumnHandles(
      ConnectorSession session, ConnectorTableHandle table) {
    return DictionaryColumn.ALL.stream()
        .collect(Collectors.toMap(DictionaryColumn::name, it -> it));
  }

  @Override
  public ColumnMetadata getColumnMetadata(
      ConnectorSession session, ConnectorTableHandle table, ColumnHandle column) {
    return ((DictionaryColumn) column).metadata();
  }

  /** With two keys, one row could answer two lookups, and Trino would then have it twice. */
  @Override
  public Optional<ConnectorResolvedIndex> resolveIndex(
      ConnectorSession session,
      ConnectorTableHandle handle,
      Set<ColumnHandle> keys,
      Set<ColumnHandle> output,
      TupleDomain<ColumnHandle> known) {
    DictionaryTable table = (DictionaryTable) handle;
    return Optional.of(new ConnectorResolvedIndex(table.version(), known))
        .filter(_ -> keys.size() == 1);
  }

  @Override
  public Optional<ConstraintApplicationResult<ConnectorTableHandle>> applyFilter(
      ConnectorSession session, ConnectorTableHandle handle, Constraint constraint) {
    DictionaryTable table = (DictionaryTable) handle;
    Map<ColumnHandle, Domain> domains = constraint.getSummary().getDomains().orElse(Map.of());
    // The last column comes first, since nothing else can give a spelling.
    return DictionaryColumn.ALL.reversed().stream()
        .filter(_ -> table.keys().isEmpty() && table.limit() == Long.MAX_VALUE)
        .flatMap(
            column ->
                Stream.ofNullable(domains.get(column)).flatMap(it -> keysIn(column, it).stream()))
        .findFirst()
        .map(
            keys ->
                new ConstraintApplicationResult<>(
                    new DictionaryTable(table.version(), Optional.of(keys), table.limit()),
                    constraint.getSummary(),
                    constraint.getExpression(),
                    false));
  }

  /** Only a scan finds the null values. */
  private static Optional<DictionaryTable.Keys> keysIn(DictionaryColumn column, Domain domain) {
    if (column.equals(DictionaryColumn.CODE)) {
      return domain
          .getValues()
          .tryExpandRanges(
              Math.max(MOST_CODES_IN_RANGES, domain.getValues().getRanges().getRangeCount()))
          .map(
              codes ->
                  new DictionaryTable.Keys(
                      column, codes.stream().map(Long.class::cast).toList(), List.of()));
    } else if (domain.isNullAllowed() || !domain.getValues().isDiscreteSet()) {
      return Optional.empty();
    }
    List<byte[]> texts =
        domain.getValues().getDiscreteSet().stream().map(it -> ((Slice) it).getBytes()).toList();
    return Optional.of(new DictionaryTable.Keys(column, List.of(), texts));
  }

  @Override
  public Optional<LimitApplicationResult<ConnectorTableHandle>> applyLimit(
      ConnectorSession session, ConnectorTableHandle handle, long limit) {
    DictionaryTable table = (DictionaryTable) handle;
    return limit >= table.limit()
        ? Optional.empty()
        : Optional.of(
            new LimitApplicationResult<>(
                new DictionaryTable(table.version(), table.keys(), limit), false, false));
  }
}
