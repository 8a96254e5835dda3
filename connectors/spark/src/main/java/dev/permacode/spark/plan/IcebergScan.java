package dev.permacode.spark.plan;

import dev.permacode.client.Mark;
import dev.permacode.client.tables.Stamp;
import dev.permacode.client.tables.TableMark;
import dev.permacode.client.tables.UnitFile;
import dev.permacode.spark.plan.Provenance.FileKind;
import dev.permacode.spark.plan.Provenance.OfTable;
import java.lang.reflect.Method;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2ScanRelation;
import org.apache.spark.sql.execution.datasources.v2.GroupBasedRowLevelOperationScanPlanning;
import org.apache.spark.sql.execution.datasources.v2.V2ScanRelationPushDown;

/**
 * Finds the mark of a column in an Iceberg table that the command has written. It goes by the very
 * files that the scan has planned, since a table moves on, and each file's name says which history
 * its codes are from. Iceberg is the user's jar, so it is reached by reflection, and whatever can't
 * be reached leaves the codes unverified.
 */
final class IcebergScan {
  private static final String CLASS = "org.apache.iceberg.spark.source.SparkBatchQueryScan";

  /** By name, those that take nothing. A scan may have a million files, each of which is asked. */
  private static final ClassValue<Map<String, Method>> METHODS =
      new ClassValue<>() {
        @Override
        protected Map<String, Method> computeValue(Class<?> type) {
          return Stream.concat(
                  Stream.of(type.getMethods()),
                  Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
                      .flatMap(it -> Stream.of(it.getDeclaredMethods())))
              .filter(method -> method.getParameterCount() == 0)
              .collect(
                  Collectors.toMap(
                      Method::getName, method -> method, (first, overridden) -> first));
        }
      };

  private IcebergScan() {}

  /**
   * Plans the scans of a query that reads such a table, which Spark would do only in its next step.
   * Every rule that traces a column calls this first, since an unplanned scan shows no mark. The
   * result must be the query that runs, or other files might be read.
   *
   * <p>The two steps are in Spark's order: an {@code UPDATE} or a {@code MERGE} must read whole
   * files.
   */
  static LogicalPlan withScansPlanned(LogicalPlan query) {
    return Catalyst.<LogicalPlan>list(query, "collectLeaves").stream()
            .anyMatch(
                leaf ->
                    leaf instanceof DataSourceV2Relation relation
                        && relation.table().properties().containsKey(TableMark.CODE_FIELDS))
        ? V2ScanRelationPushDown.apply(GroupBasedRowLevelOperationScanPlanning.apply(query))
        : query;
  }

  /** Empty unless the node is a planned scan, and the table has a mark for the column. */
  static Optional<OfTable> markOf(LogicalPlan node, String column) {
    if (!(node instanceof DataSourceV2ScanRelation relation)
        || !relation.scan().getClass().getName().equals(CLASS)) {
      return Optional.empty();
    }
    try {
      return markOf(relation.scan(), relation.name(), column);
    } catch (ReflectiveOperationException anotherRelease) {
      return Optional.empty();
    }
  }

  @SuppressWarnings("unchecked") // Iceberg's Table.properties has that type.
  private static Optional<OfTable> markOf(Object scan, String name, String column)
      throws ReflectiveOperationException {
    Object table = call(scan, "table");
    if (!((Map<?, ?>) call(table, "properties")).containsKey(TableMark.CODE_FIELDS)) {
      return Optional.empty();
    }
    List<?> tasks = (List<?>) call(scan, "tasks");
    // Read after the files were planned, so that the mark is not older than they are.
    Map<String, String> properties = (Map<String, String>) call(table, "properties");
    Optional<Mark> mark = TableMark.ofField(properties, fieldIdOf(scan, column));
    if (mark.isEmpty()) {
      return Optional.empty();
    }
    Set<Optional<Stamp>> stamps = new HashSet<>();
    for (Object task : tasks) {
      stamps.add(UnitFile.at((String) call(call(task, "file"), "location")).map(UnitFile::stamp));
    }
    TableMark all = TableMark.parse(Objects.requireNonNull(properties.get(TableMark.KEY)));
    Set<FileKind> kinds = stamps.stream().map(it -> kindOf(it, all)).collect(Collectors.toSet());
    return Optional.of(new OfTable(mark.get(), name, kinds));
  }

  private static FileKind kindOf(Optional<Stamp> file, TableMark table) {
    return file.map(stamp -> table.hasLost(stamp) ? FileKind.LOST : FileKind.COVERED)
        .orElse(FileKind.FOREIGN);
  }

  /** In the scan's own schema, which is an older one if it travels in time. 0 is no field's id. */
  private static int fieldIdOf(Object scan, String column) throws ReflectiveOperationException {
    Object schema;
    try {
      schema = call(scan, "projection");
    } catch (NoSuchMethodException beforeSpark41) {
      schema = call(scan, "expectedSchema");
    }
    for (Object field : (List<?>) call(schema, "columns")) {
      if (call(field, "name").equals(column)) {
        return (Integer) call(field, "fieldId");
      }
    }
    return 0;
  }

  /** Iceberg's classes for scans, and some of their methods, are not public. */
  private static Object call(Object owner, String name) throws ReflectiveOperationException {
    Method method = METHODS.get(owner.getClass()).get(name);
    if (method == null) {
      throw new NoSuchMethodException(name);
    }
    method.setAccessible(true);
    return method.invoke(owner);
  }
}
