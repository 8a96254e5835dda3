package dev.permacode.records;

import dev.permacode.core.protocol.Layout;
import dev.permacode.core.wire.Tag;
import java.util.List;

/** A {@link Layout} on disk. */
public record StoredLayout(
    @Tag(1) StoredSpec spec,
    @Tag(2) long epoch,
    @Tag(3) int[] holders,
    @Tag(4) List<StoredMove> moves,
    @Tag(5) int[] ring) {

  public record StoredMove(@Tag(1) int shard, @Tag(2) int from, @Tag(3) int to) {}

  public static StoredLayout of(Layout layout) {
    return new StoredLayout(
        StoredSpec.of(layout.spec()),
        layout.epoch(),
        layout.holders(),
        layout.moves().stream().map(m -> new StoredMove(m.shard(), m.from(), m.to())).toList(),
        layout.ring());
  }

  public Layout toLayout() {
    return new Layout(
        spec.toSpec(),
        epoch,
        holders,
        moves.stream().map(m -> new Layout.Move(m.shard(), m.from(), m.to())).toList(),
        ring);
  }
}
