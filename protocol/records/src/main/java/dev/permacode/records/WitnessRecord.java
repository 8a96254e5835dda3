package dev.permacode.records;

import dev.permacode.core.protocol.Reply.Witnessed;
import dev.permacode.core.wire.Tag;
import java.util.List;

/** The newest version of each dictionary that a node has seen committed. */
public record WitnessRecord(@Tag(1) List<Seen> versions) {
  public record Seen(@Tag(1) long dictionary, @Tag(2) StoredHead head) {}

  public static WitnessRecord of(List<Witnessed> versions) {
    return new WitnessRecord(
        versions.stream().map(v -> new Seen(v.dictionary(), StoredHead.of(v.head()))).toList());
  }

  public List<Witnessed> toWitnessed() {
    return versions.stream().map(v -> new Witnessed(v.dictionary(), v.head().toHead())).toList();
  }
}
