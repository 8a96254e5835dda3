package dev.permacode.iceberg.mirror;

import dev.permacode.client.tables.Stamp;
import dev.permacode.client.tables.UnitFile;
import dev.permacode.iceberg.catalog.PinnedTable;
import java.util.UUID;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.io.FileIO;

/** A unit that is to be made, and where its files go. */
public final class UnitOrder<U extends View.Unit> {
  private final U unit;
  private final PinnedTable target;

  /** No path is used twice, since an expiry may delete any file that was once removed. */
  private final String attempt = newAttempt();

  UnitOrder(U unit, PinnedTable target) {
    this.unit = unit;
    this.target = target;
  }

  static String newAttempt() {
    return UUID.randomUUID().toString().replace("-", "");
  }

  public U unit() {
    return unit;
  }

  /** The unit's spec as the target numbers it, which its files must be described with. */
  public PartitionSpec spec() {
    return TargetShape.specLike(unit.spec(), target.metadata()).orElseThrow();
  }

  public PinnedTable target() {
    return target;
  }

  /** The target's files, with the keys that its catalog vended. */
  public FileIO io() {
    return target.io();
  }

  /**
   * The path of one of the unit's files.
   *
   * @param index from 0 to {@code count - 1}
   * @param stamp of the version that the unit's codes are from
   */
  public String location(int index, int count, Stamp stamp) {
    return target.dataLocation(
        new UnitFile(UnitKeys.hash(unit.key()), index, count, stamp, attempt).name());
  }
}
