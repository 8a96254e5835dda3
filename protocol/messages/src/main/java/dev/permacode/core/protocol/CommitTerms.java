package dev.permacode.core.protocol;

import dev.permacode.core.wire.Tag;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What a writer asks of its load's commit.
 *
 * @param maxNew the most strings that it may add, however unlike the earlier loads that makes it
 * @param withheld whether it is only to be staged and checked for now
 */
public record CommitTerms(@Tag(1) Optional<Long> maxNew, @Tag(2) boolean withheld) {
  public static final CommitTerms NONE = new CommitTerms(Optional.empty(), false);

  /** The terms that satisfy both writers. */
  public CommitTerms and(CommitTerms other) {
    return new CommitTerms(
        Stream.concat(maxNew.stream(), other.maxNew.stream()).min(Long::compare),
        withheld || other.withheld);
  }
}
