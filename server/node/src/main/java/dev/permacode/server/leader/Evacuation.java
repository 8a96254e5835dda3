package dev.permacode.server.leader;

import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Layout.Move;
import dev.permacode.core.protocol.Member;
import dev.permacode.core.protocol.Reply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * With one or two replicas, a full node can neither rewrite a wasteful file nor drop it. So the
 * file's shards move to nodes with room, and the {@link Mover} brings them back once it has gone.
 */
final class Evacuation {
  /** A copy may take more than its original, and loads go on meanwhile. */
  private static final double MARGIN = 1.25;

  private final Pulses pulses;
  private final Layout layout;
  private final Function<Move, Stream<Move>> homes;

  /** {@code homes} gives the moves that could take a replica off its node, the best first. */
  Evacuation(Pulses pulses, Layout layout, Function<Move, Stream<Move>> homes) {
    this.pulses = pulses;
    this.layout = layout;
    this.homes = homes;
  }

  /**
   * For one node at a time, and begun only if all of the shards fit, since fewer would free
   * nothing.
   */
  List<Move> plan(List<Member> members) {
    return members.stream()
        .map(Member::id)
        .sorted(Comparator.comparing(node -> !isLeaving(node)))
        .flatMap(
            node ->
                spaceOf(node).stranded().stream()
                    .filter(stranded -> stranded.dictionary() == layout.spec().id())
                    .map(stranded -> plan(node, stranded)))
        .filter(moves -> !moves.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  private List<Move> plan(int node, Reply.Stranded stranded) {
    long bytes = (long) (MARGIN * stranded.bytesEach());
    Map<Integer, Long> taken = new HashMap<>();
    List<Move> moves = new ArrayList<>();
    for (int shard :
        Arrays.stream(stranded.shards()).filter(s -> layout.holds(node, s)).toArray()) {
      Optional<Move> move =
          homes
              .apply(new Move(shard, node, node))
              .filter(
                  each ->
                      isBegun(each)
                          || spaceOf(each.to()).spareBytes() - taken.getOrDefault(each.to(), 0L)
                              >= bytes)
              .min(Comparator.comparing(each -> !isBegun(each)));
      if (move.isPresent()) {
        taken.merge(move.get().to(), bytes, Long::sum);
        moves.add(move.get());
      } else if (!isLeaving(node)) {
        return List.of();
      }
    }
    return moves;
  }

  private boolean isLeaving(int node) {
    return layout.moves().stream().anyMatch(move -> move.from() == node);
  }

  private boolean isBegun(Move move) {
    return layout.moves().contains(move);
  }

  private Reply.Space spaceOf(int node) {
    return pulses.health(node).map(Reply.Health::space).orElse(Reply.Space.NONE);
  }
}
