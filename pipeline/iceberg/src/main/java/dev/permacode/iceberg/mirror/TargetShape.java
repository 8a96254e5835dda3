package dev.permacode.iceberg.mirror;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;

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

  static Optional<PartitionSpec> specLike(PartitionSpec spec, TableMetadata table) {
    return table.specs().stream().filter(spec::compatibleWith).findFirst();
  }
}
