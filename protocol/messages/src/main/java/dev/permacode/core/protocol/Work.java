package dev.permacode.core.protocol;

import dev.permacode.core.wire.Tag;

/**
 * How far a node is with one kind of work for one load. The counts are in one unit, such as
 * strings.
 *
 * @param busyNanos how long it has had any to do
 * @param stillNanos the longest that a running step has gone without a read or, with none, how long
 *     the work has waited
 * @param bytesRead what the node's disk has read in its busy time
 */
public record Work(
    @Tag(1) long waiting,
    @Tag(2) long running,
    @Tag(3) long done,
    @Tag(4) long busyNanos,
    @Tag(5) long stillNanos,
    @Tag(841) long bytesRead) {
  public static final Work NONE = new Work(0, 0, 0, 0, 0, 0);

  public boolean isIdle() {
    return waiting + running == 0;
  }

  public long total() {
    return waiting + running + done;
  }
}
