package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Topology;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Asks nodes which shards they have whole. */
final class Proofs {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private Proofs() {}

  /** By node, of those that are up. One that doesn't answer has proved nothing. */
  static Map<Integer, BitSet> gather(
      Office office,
      Pulses pulses,
      IntStream nodes,
      IntFunction<NodeRequest<Reply.Proved>> request) {
    Topology topology = office.catalog.topology();
    Map<Integer, Call<Reply.Proved>> calls = new TreeMap<>();
    nodes
        .filter(pulses::isUp)
        .forEach(node -> calls.put(node, office.call(topology, node, request.apply(node))));
    Deadline deadline = new Deadline(office.scheduler, PATIENCE);
    Map<Integer, BitSet> proved = new TreeMap<>();
    calls.forEach((node, call) -> proved.put(node, answerTo(call, deadline)));
    return proved;
  }

  private static BitSet answerTo(Call<Reply.Proved> call, Deadline deadline) {
    BitSet shards = new BitSet();
    try {
      Arrays.stream(call.await(deadline.left()).shards()).forEach(shards::set);
    } catch (PermacodeException anotherNodeMayHaveIt) {
      // The caller names a shard that too few have.
    }
    return shards;
  }
}
