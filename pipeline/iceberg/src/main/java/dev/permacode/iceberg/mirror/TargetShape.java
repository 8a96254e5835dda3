package dev.permacode.iceberg.mirror;

import static org.apache.iceberg.SnapshotSummary.TOTAL_DATA_FILES_PROP;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.NestedField;

/**
 * All that a view wants of its target apart from files.
 *
 * @param schema whose field ids the target takes as they are
 * @param spec the default one
 */
public record TargetShape(
    int formatVersion, Schema schema, PartitionSpec spec, Map<String, String> properties) {
  private static final int NEWEST_FORMAT_VERSION = 3;

  /** Refuses a table, whether source or target, whose files this release can't read or write. */
  public static void checkSupported(Object name, TableMetadata table) {
    if (table.formatVersion() > NEWEST_FORMAT_VERSION) {
      throw TableRefusal.unsupported(
          "%s has Iceberg's format version %d, and this release knows only up to %d."
              .formatted(name, table.formatVersion(), NEWEST_FORMAT_VERSION));
    } else if (table.properties().containsKey("encryption.key-id")) {
      throw TableRefusal.unsupported(name + " is encrypted by Iceberg, which is not supported.");
    }
  }

  /** The target with this shape and the units' specs. It has no changes if it had them already. */
  TableMetadata applyTo(TableMetadata base, Collection<? extends View.Unit> units) {
    TableMetadata.Builder next = TableMetadata.buildFrom(base);
    if (specLike(spec, base).isEmpty() && !hasTheColumnsOf(base.spec())) {
      // A column can't go while the default spec has it, so one with no fields stands in meanwhile.
      Optional<PartitionSpec> plain = specLike(PartitionSpec.unpartitioned(), base);
      if (plain.isEmpty()) {
        return next.addPartitionSpec(PartitionSpec.unpartitioned()).build();
      }
      next.setDefaultPartitionSpec(plain.get().specId());
    }
    if (formatVersion > base.formatVersion()) {
      next.upgradeFormatVersion(formatVersion);
    }
    if (!base.schema().sameSchema(schema)) {
      next.setCurrentSchema(schema, Math.max(base.lastColumnId(), schema.highestFieldId()));
    }
    if (!base.properties().entrySet().containsAll(properties.entrySet())) {
      next.setProperties(properties);
    }
    Set<PartitionSpec> specs = new LinkedHashSet<>(Set.of(spec));
    units.forEach(unit -> specs.add(unit.spec()));
    for (PartitionSpec needed : specs) {
      if (specLike(needed, base).isEmpty()) {
        next.addPartitionSpec(needed.toUnbound());
      }
    }
    // A new spec becomes the default in a later commit, by its number. Over REST the library would
    // ask for "the last added", which is another spec if a rival has just added this one.
    specLike(spec, base).ifPresent(known -> next.setDefaultPartitionSpec(known.specId()));
    return next.build();
  }

  /**
   * Whether a table that was shaped for another recipe can take this shape. Specs stay for good.
   */
  boolean fitsSpecsOf(TableMetadata table) {
    return table.specs().stream().allMatch(it -> it.isUnpartitioned() || spec.compatibleWith(it));
  }

  private boolean hasTheColumnsOf(PartitionSpec other) {
    return other.fields().stream().allMatch(field -> schema.findField(field.sourceId()) != null);
  }

  /**
   * Refuses a schema under which the target's files could not be read. {@code REPLACE TABLE} gives
   * a source one, since it keeps the UUID and the field ids.
   */
  void checkCanRead(MirroredTable table) {
    TableMetadata target = table.table().metadata();
    // Until it has files, a target's schema may still be the one that its catalog has numbered.
    if (target.snapshots().stream()
        .allMatch(it -> "0".equals(it.summary().get(TOTAL_DATA_FILES_PROP)))) {
      return;
    }
    Schema old = target.schema();
    Map<Integer, Integer> parents = TypeUtil.indexParents(schema.asStruct());
    for (NestedField field : TypeUtil.indexById(schema.asStruct()).values()) {
      Type before = old.findType(field.fieldId());
      Integer parent = parents.get(field.fieldId());
      boolean isLacking =
          before == null
              && field.isRequired()
              && field.initialDefault() == null
              && (parent == null || old.findField(parent) != null);
      if (isLacking || (before != null && !mayBecome(before, field.type()))) {
        throw TableRefusal.anotherSchema(
            table,
            schema.findColumnName(field.fieldId()),
            isLacking
                ? "is new and required"
                : "has changed from %s to %s".formatted(before, field.type()));
      }
    }
  }

  private static boolean mayBecome(Type before, Type after) {
    if (before.typeId() == Type.TypeID.UNKNOWN) {
      return true;
    }
    return after.isPrimitiveType()
        ? TypeUtil.isPromotionAllowed(before, after.asPrimitiveType())
        : before.typeId() == after.typeId();
  }

  static Optional<PartitionSpec> specLike(PartitionSpec spec, TableMetadata table) {
    return table.specs().stream().filter(spec::compatibleWith).findFirst();
  }
}
