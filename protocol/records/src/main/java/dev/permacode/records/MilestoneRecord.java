package dev.permacode.records;

import dev.permacode.core.protocol.Milestone;
import dev.permacode.core.wire.Tag;
import java.util.List;

/** A {@link Milestone} on disk. */
public record MilestoneRecord(
    @Tag(Tag.SKIPPABLE) long term,
    @Tag(Tag.SKIPPABLE + 1) long index,
    @Tag(Tag.SKIPPABLE + 2) long digest,
    @Tag(Tag.SKIPPABLE + 3) List<Resumption> resumptions,
    @Tag(30) List<StoredAlteredRule> rules,
    @Tag(Tag.SKIPPABLE + 4) List<Erasure> erasures,
    @Tag(value = 810, since = 6) List<LastList> lastLists) {
  public record LastList(@Tag(1) long dictionary, @Tag(2) long list) {}

  public record Resumption(@Tag(Tag.SKIPPABLE) long id) {}

  /** Format 5's note, which is no longer read. */
  public record Erasure(@Tag(Tag.SKIPPABLE) long millis) {}

  public static MilestoneRecord of(Milestone milestone) {
    return new MilestoneRecord(
        milestone.at().term(),
        milestone.at().index(),
        milestone.digest(),
        milestone.resumptions().stream().map(it -> new Resumption(it.id())).toList(),
        milestone.rules().stream().map(StoredAlteredRule::of).toList(),
        List.of(),
        milestone.erasures().stream().map(it -> new LastList(it.dictionary(), it.list())).toList());
  }

  public Milestone toMilestone() {
    return new Milestone(
        new Milestone.Entry(term, index),
        digest,
        resumptions.stream().map(it -> new Milestone.Resumption(it.id())).toList(),
        rules.stream().map(StoredAlteredRule::toAlteredRule).toList(),
        lastLists.stream()
            .map(it -> new Milestone.LastErasure(it.dictionary(), it.list()))
            .toList());
  }
}
