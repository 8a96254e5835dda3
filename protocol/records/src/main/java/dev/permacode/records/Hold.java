package dev.permacode.records;

import dev.permacode.core.protocol.ImportPlan;
import dev.permacode.core.wire.Tag;
import java.util.Arrays;
import java.util.Optional;

/**
 * Says that a dictionary takes no loads until an operator resumes it by name. Unlike one with a
 * {@link Closure} it has lost nothing, so all else goes on.
 *
 * @param reason a sentence for people
 * @param plan the one import that may commit meanwhile
 */
public record Hold(@Tag(1) long dictionary, @Tag(2) String reason, @Tag(3) Optional<Plan> plan) {
  /** An {@link ImportPlan} on disk. */
  public record Plan(
      @Tag(1) String loadId,
      @Tag(2) StoredHead parent,
      @Tag(3) long size,
      @Tag(4) long count,
      @Tag(5) long digest,
      @Tag(6) long[] lastListed) {
    public static Plan of(ImportPlan plan) {
      return new Plan(
          plan.loadId(),
          StoredHead.of(plan.parent()),
          plan.size(),
          plan.count(),
          plan.digest(),
          plan.lastListed());
    }

    public boolean isMetBy(Command.Commit commit) {
      return parent.equals(commit.storedParent())
          && count == Arrays.stream(commit.counts()).asLongStream().sum()
          && digest == Arrays.stream(commit.segmentDigests()).sum()
          && lastListed.length == (retired() == 0 ? 0 : commit.shards().length);
    }

    public long retired() {
      return size - parent.size() - count;
    }
  }

  public Hold(long dictionary, String reason) {
    this(dictionary, reason, Optional.empty());
  }
}
