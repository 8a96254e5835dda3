package dev.permacode.records;

import dev.permacode.core.protocol.Reply.Sighting;
import dev.permacode.core.wire.Tag;
import java.util.List;

/** The newest version of each dictionary that a node has seen committed. */
public record SeenVersionsRecord(@Tag(1) List<Seen> versions) {
  public record Seen(@Tag(1) long dictionary, @Tag(2) StoredHead head) {}

  public static SeenVersionsRecord of(List<Sighting> versions) {
    return new SeenVersionsRecord(
        versions.stream().map(v -> new Seen(v.dictionary(), StoredHead.of(v.head()))).toList());
  }

  public List<Sighting> toSightings() {
    return versions.stream().map(v -> new Sighting(v.dictionary(), v.head().toHead())).toList();
  }
}
