package dev.permacode.server.leader;

import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Reply.Acknowledgement;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts acknowledgements by their content: a shard's is what a majority of its holders say (R7).
 */
final class Acknowledgements {
  private final Layout layout;

  /** What each holder last said, in the order of {@link Layout#holders}. */
  private final @Nullable Acknowledgement[] said;

  private final @Nullable Acknowledgement[] agreed;
  private final BitSet disputed = new BitSet();
  private int shardsAgreed;

  Acknowledgements(Layout layout) {
    this.layout = layout;
    this.said = new Acknowledgement[layout.holders().length];
    this.agreed = new Acknowledgement[layout.spec().shards()];
  }

  /** Counts the node once, and only if it holds the shard. */
  void count(int node, Acknowledgement content) {
    int shard = content.shard();
    int alike = 0;
    for (int slot = firstSlot(shard); slot < firstSlot(shard + 1); slot++) {
      said[slot] = layout.holders()[slot] == node ? content : said[slot];
      if (content.equals(said[slot])) {
        alike++;
      } else if (said[slot] != null) {
        disputed.set(shard);
      }
    }
    if (agreed[shard] == null && alike >= layout.spec().majority()) {
      agreed[shard] = content;
      shardsAgreed++;
    }
  }

  private int firstSlot(int shard) {
    return shard * layout.spec().replicas();
  }

  boolean isComplete() {
    return shardsAgreed == agreed.length;
  }

  /** Each shard's content, once all are agreed. */
  Stream<Acknowledgement> contents() {
    return Arrays.stream(agreed).map(Objects::requireNonNull);
  }

  IntStream undecided() {
    return IntStream.range(0, agreed.length).filter(shard -> agreed[shard] == null);
  }

  /** The holders that a majority has contradicted or, while there is none, that any other has. */
  int[] doubted(int shard) {
    Acknowledgement truth = agreed[shard];
    return answers(shard)
        .filter(
            slot ->
                truth == null
                    ? answers(shard).anyMatch(other -> !Objects.equals(said[other], said[slot]))
                    : !truth.equals(said[slot]))
        .map(slot -> layout.holders()[slot])
        .toArray();
  }

  private IntStream answers(int shard) {
    return IntStream.range(firstSlot(shard), firstSlot(shard + 1))
        .filter(slot -> said[slot] != null);
  }

  /** The shards on which two holders have differed. */
  IntStream disputed() {
    return disputed.stream();
  }
}
