package dev.permacode.backup;

/**
 * How a run cuts up what it writes. Only tests change these, and no reader depends on them.
 *
 * @param partBytes a part ends with the block that takes it past this. An erased value has its part
 *     written again.
 * @param versionsPageBytes about the most of a page of version records
 * @param partsPageBytes the same for a page of the list of parts, which an erased value has written
 *     again too
 * @param segmentsAtOnce how many are in memory while their strings are copied
 */
public record BackupSizes(
    int partBytes, int versionsPageBytes, int partsPageBytes, int segmentsAtOnce) {
  public static final BackupSizes DEFAULT = new BackupSizes(12 << 20, 8 << 20, 512 << 10, 1 << 19);

  /** So that a few hundred strings make several files of each kind. */
  public static final BackupSizes TINY = new BackupSizes(300, 500, 400, 7);
}
