package dev.permacode.core.protocol;

import dev.permacode.core.env.Address;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/** Requests to one node about the shards that it holds. */
public sealed interface NodeRequest<R extends Reply> extends Request<R> {
  /** A request about one dictionary. */
  sealed interface Scoped<R extends Reply> extends NodeRequest<R> {
    long dictionary();
  }

  /** A request that every writer of a load makes of every node. */
  sealed interface Shuffled extends Scoped<Reply.Blocks> {}

  record Stop(int node, Shuffled request) {}

  /** Has a relay pass requests on. Each block is a node's encoded reply, or empty for none. */
  record Bundle(List<Stop> stops) implements NodeRequest<Reply.Blocks> {
    /** The longest that a writer waits for the relay. */
    public static final Duration PATIENCE = Duration.ofSeconds(15);
  }

  /** Several writers' requests for one node. Each block is an encoded reply. */
  record Merged(List<Shuffled> requests) implements NodeRequest<Reply.Blocks> {}

  /** A request that the leader makes of many nodes alike, and so may send through a relay. */
  sealed interface Broadcast<R extends Reply> extends NodeRequest<R> {}

  /**
   * Distinct strings of one shard from one run, packed in segment order.
   *
   * @param number counts the run's pieces for this shard, from 0
   * @param last set on the piece with the highest number, which proves how many there are (R5)
   */
  record Piece(int shard, int number, boolean last, byte[] strings) {}

  /** The anti-join: answers each piece with its codes at {@code base}, and keeps the misses. */
  record Offer(long dictionary, long attempt, long run, Head base, List<Piece> pieces)
      implements Shuffled {}

  /**
   * For each piece, the committed codes of its misses, or an empty block if this node can't tell.
   */
  record Resolve(long dictionary, long attempt, long run, Head at, int[] shards, int[] numbers)
      implements Shuffled {
    public Resolve {
      require(shards.length == numbers.length);
    }
  }

  /** Answers each block of strings with a block of codes. */
  record Encode(long dictionary, Head at, List<byte[]> blocks) implements Scoped<Reply.Blocks> {}

  /** Answers with blocks of strings: for all of the codes, or for as many of the first as fit. */
  record Decode(long dictionary, Head at, int[] shards, long[] codes)
      implements Scoped<Reply.Blocks> {
    public Decode {
      require(shards.length == codes.length);
    }
  }

  /**
   * Makes the candidates of these runs durable: a shard's server builds its segment, and the other
   * holders copy it. The answer waits a moment for that to finish.
   *
   * @param delivered whether a piece that has not arrived is lost
   */
  record Stage(long dictionary, long attempt, long[] runs, Strikes strikes, boolean delivered)
      implements Scoped<Reply.Staged>, Broadcast<Reply.Staged> {
    public Stage {
      require(runs.length > 0);
    }
  }

  /** Asks for staged segments, each from the given extent on. The answer waits a moment for one. */
  record Copy(long dictionary, StagingId staging, int[] shards, int[] extents, int maxBytes)
      implements Scoped<Reply.Extents> {
    public Copy {
      require(shards.length == extents.length && Arrays.stream(extents).allMatch(n -> n >= 0));
    }
  }

  /** Drops from the staged segments what versions up to the parent have added. */
  record Rebase(long dictionary, StagingId staging, long rebase, long epoch, Head parent)
      implements Scoped<Reply.Rebased>, Broadcast<Reply.Rebased> {}

  /** For repair: the strings of ranges of codes, as far as this node's files can be read. */
  record Salvage(long dictionary, int shard, long[] firstCodes, int[] counts)
      implements Scoped<Reply.Blocks> {
    public Salvage {
      require(firstCodes.length == counts.length);
    }
  }

  /** Asks which of the shards this node holds, whole, through the version (R9). */
  record Prove(long dictionary, Head at, int[] shards) implements Scoped<Reply.Proved> {}

  /** Rereads one replica, and checks it against the catalog's digest. */
  record Verify(long dictionary, Head at, int shard) implements Scoped<Reply.Verified> {}

  /** From a client that is waiting for an answer: is the node there, and how fast does it work? */
  record Probe() implements NodeRequest<Reply.Vitals> {}

  /** The leader's heartbeat. */
  record Pulse(List<Address> voters, List<Progress> progress, Tree tree)
      implements Broadcast<Reply.Health> {}

  /** A node that a relay is to ask, unless it has that question open already. */
  record Addressee(long question, int node, Address address) {}

  /** Has a relay ask other nodes. It replies with the answers that it has after a moment. */
  record Distribute(Broadcast<?> request, List<Addressee> addressees)
      implements NodeRequest<Reply.Gathered> {
    /** The longest that the relay waits for a first answer. Short, so that its death shows soon. */
    public static final Duration HOLD = Duration.ofMillis(200);
  }

  /** Has a relay ask the catalog. */
  record Forward<R extends Reply>(CatalogRequest<R> request) implements NodeRequest<R> {}

  private static void require(boolean wellFormed) {
    if (!wellFormed) {
      throw new IllegalArgumentException("A request's lists don't fit together.");
    }
  }
}
