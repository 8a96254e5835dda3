package dev.permacode.consensus;

import java.util.List;

/**
 * Files that never change, which a snapshot names in place of holding their bytes. A file is a list
 * of parts. The log keeps it for as long as it is named, sends it along with the snapshot, and
 * fetches another voter's if it is damaged. So every voter must give the same parts the same id.
 */
public interface Archive {
  /** A file is not worth making for fewer bytes than this. It is the same on every voter. */
  int smallestFileBytes();

  /** Only while a snapshot is being taken. */
  void write(long id, List<byte[]> parts);

  /** Consecutive parts. Fails with {@code UNAVAILABLE} until a damaged file has been fetched. */
  List<byte[]> read(long id, int first, int count);
}
