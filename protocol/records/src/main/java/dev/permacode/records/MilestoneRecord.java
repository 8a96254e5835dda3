package dev.permacode.records;

import dev.permacode.core.protocol.Milestone;
import dev.permacode.core.wire.Tag;
import java.util.List;
import java.util.stream.IntStream;

/** A {@link Milestone} on disk. */
public record MilestoneRecord(
    @Tag(Tag.SKIPPABLE) long term,
    @Tag(Tag.SKIPPABLE + 1) long index,
    @Tag(Tag.SKIPPABLE + 2) long digest,
    @Tag(Tag.SKIPPABLE + 3) List<Resumption> resumptions,
    @Tag(30) List<StoredAlteredRule> rules,
    @Tag(Tag.SKIPPABLE + 4) List<Erasure> erasures) {
  public record Resumption(@Tag(Tag.SKIPPABLE) long id) {}

  /** That of the rule at the same index. */
  public record Erasure(@Tag(Tag.SKIPPABLE) long millis) {}

  public static MilestoneRecord of(Milestone milestone) {
    return new MilestoneRecord(
        milestone.at().term(),
        milestone.at().index(),
        milestone.digest(),
        milestone.resumptions().stream().map(it -> new Resumption(it.id())).toList(),
        milestone.rules().stream().map(StoredAlteredRule::of).toList(),
        milestone.rules().stream().map(it -> new Erasure(it.erasedMillis())).toList());
  }

  public Milestone toMilestone() {
    return new Milestone(
        new Milestone.Entry(term, index),
        digest,
        resumptions.stream().map(it -> new Milestone.Resumption(it.id())).toList(),
        IntStream.range(0, rules.size())
            .mapToObj(
                i -> rules.get(i).toAlteredRule(i < erasures.size() ? erasures.get(i).millis() : 0))
            .toList());
  }
}
