package dev.permacode.client.imports;

import dev.permacode.core.values.RowTally;
import dev.permacode.core.wire.Tag;
import java.util.List;
import java.util.Optional;

/** Some of the pairs that one process has read, as they travel to the one that sorts them. */
public record HandOver(
    @Tag(1) long rule,
    @Tag(2) List<Page> pages,
    @Tag(3) long highestCode,
    @Tag(4) Optional<RowTally> tally) {
  /** A page of a pile. The first carries the whole pile's counts. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  public record Page(
      @Tag(1) int pile,
      @Tag(2) long count,
      @Tag(3) long valueBytes,
      @Tag(4) long leastKey,
      @Tag(5) long mostKey,
      @Tag(6) byte[] bytes) {}
}
