package dev.permacode.records;

import dev.permacode.core.wire.Tag;
import java.util.List;

/**
 * When a node's files were last checked, in milliseconds since 1970; 0 stands for never.
 *
 * @param whole when all of them were; a file that is not listed counts from then
 * @param bytesPerRead how many took the disk as long as one read when it was last tried, or 0
 */
public record CheckTimes(
    @Tag(1) long whole,
    @Tag(2) List<Checked> files,
    @Tag(3) List<Indexed> indexed,
    @Tag(value = 890, since = 6) int bytesPerRead) {
  public record Checked(@Tag(1) String name, @Tag(2) long at) {}

  /**
   * A pack file whose indexes are known to match their strings.
   *
   * @param modified its time of last change when that was known
   * @param except the slabs of which it is not known, by their places in the file's directory
   */
  public record Indexed(@Tag(1) String name, @Tag(2) long modified, @Tag(3) List<Integer> except) {}
}
