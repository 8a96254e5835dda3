package dev.permacode.records;

import dev.permacode.core.wire.Tag;
import java.util.List;
import java.util.Optional;

/**
 * When a node's files were last checked, in milliseconds since 1970; 0 stands for never.
 *
 * @param whole when all of them were; a file that is not listed counts from then
 * @param readPrice what the disk charged when it was last tried
 */
public record CheckTimes(
    @Tag(1) long whole,
    @Tag(2) List<Checked> files,
    @Tag(3) List<Indexed> indexed,
    @Tag(value = 891, since = 6) Optional<ReadPrice> readPrice) {
  public record Checked(@Tag(1) String name, @Tag(2) long at) {}

  /**
   * A pack file whose indexes are known to match their strings.
   *
   * @param modified its time of last change when that was known
   * @param except the slabs of which it is not known, by their places in the file's directory
   */
  public record Indexed(@Tag(1) String name, @Tag(2) long modified, @Tag(3) List<Integer> except) {}
}
