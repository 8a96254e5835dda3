package dev.permacode.core.protocol;

import dev.permacode.core.env.Address;
import java.time.Duration;
import java.util.List;

/**
 * Requests to the catalog. Any voter answers those about facts that never change, if it has them;
 * only the leader answers the rest.
 */
public sealed interface CatalogRequest<R extends Reply> extends Request<R> {
  int MAX_PARTS = 100_000;
  int MAX_LOAD_ID_LENGTH = 256;

  /** How long the leader may wait for news before it answers. */
  default Duration heldFor() {
    return Duration.ZERO;
  }

  record Create(DictionarySpec spec) implements CatalogRequest<Topology> {}

  /** The members and one dictionary: at least at this revision, or else the leader's. */
  record Describe(String name, long revision) implements CatalogRequest<Topology> {}

  /** The revision of the leader's topology, so that one that has not changed is not fetched. */
  record Revision() implements CatalogRequest<Reply.Revised> {}

  /** A linearizable read of the newest version (R11). */
  record Latest(long dictionary) implements CatalogRequest<Reply.Versions> {}

  /** Versions {@code from} to {@code to}, or as many of the first as fit in a reply. */
  record ListVersions(long dictionary, long from, long to)
      implements CatalogRequest<Reply.Versions> {}

  /** The versions that hold these codes, which rise; or as many of the first as fit. */
  record Locate(long dictionary, long[] codes) implements CatalogRequest<Reply.Located> {}

  /** What these versions added to these shards, both rising; or as many of the first as fit. */
  record History(long dictionary, long[] versions, int[] shards)
      implements CatalogRequest<Reply.Changes> {}

  /** Opens an attempt at a load, or joins its open one. */
  record Begin(long dictionary, String loadId, int parts) implements CatalogRequest<LoadState> {}

  /** One run of one part of an attempt. */
  record Writer(long dictionary, String loadId, long attempt, int part, long run) {}

  /** How far a writer has got. */
  enum Phase {
    READING,
    /** All of the input is read, so the run may be committed. */
    SENDING,
    /** Every piece is at the node that the report's routing names. */
    DELIVERED
  }

  /**
   * A writer's heartbeat. With {@code hold} the answer waits a moment for news.
   *
   * @param crew other runs that belong to the writer's, and are committed with it or not at all
   */
  record Report(
      Writer writer,
      long[] crew,
      long sequence,
      Phase phase,
      Strikes strikes,
      long routing,
      boolean hold)
      implements CatalogRequest<LoadState> {
    @Override
    public Duration heldFor() {
      return hold ? Call.HOLD : Duration.ZERO;
    }
  }

  /** Reports about one attempt, from a relay. With {@code hold} the answer waits for news. */
  record Reports(List<Report> reports, boolean hold) implements CatalogRequest<LoadState> {
    public Reports {
      if (reports.stream().map(report -> report.writer().attempt()).distinct().count() != 1) {
        throw new IllegalArgumentException("Reports go together only if their attempt is one.");
      }
    }

    @Override
    public Duration heldFor() {
      return hold ? Call.HOLD : Duration.ZERO;
    }
  }

  /** A large load takes a place in line before it sends anything, and asks how far back it is. */
  record Queue(Writer writer) implements CatalogRequest<Reply.Line> {}

  /** A writer gives up. {@code Stopped} answers that no run of its part is about to commit. */
  record Withdraw(Writer writer, Phase phase) implements CatalogRequest<LoadState> {}

  /** An answer that need not be fresh may be a second old, and costs the leader little. */
  record Status(boolean fresh) implements CatalogRequest<ClusterStatus> {}

  record Drain(Address node) implements CatalogRequest<Reply.Done> {}

  /** A node starts. With an empty folder its id is {@link Envelope#ANY_NODE}. */
  record Join(int node, Address address, String rack) implements CatalogRequest<Reply.Joined> {
    /** For a folder that has strings but has lost its id. As a new node it would delete them. */
    public static final int FORGOTTEN_NODE = -2;
  }

  /** The whole topology: at least at this revision, or else the leader's. */
  record DescribeAll(long revision) implements CatalogRequest<Topology> {}
}
