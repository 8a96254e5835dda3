package dev.permacode.client;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Spool;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Version;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** One numbering of strings. Thread-safe. */
public final class Dictionary {
  /** How long readers keep away from a node that failed them. */
  private static final Duration READERS_GRUDGE = Duration.ofSeconds(10);

  private final Atlas atlas;
  private final Lookups lookups;
  private final AtomicLong contributionsBudget;

  Dictionary(Atlas atlas) {
    this.atlas = atlas;
    this.lookups = new Lookups(atlas, Courier.forReads(atlas, READERS_GRUDGE));
    this.contributionsBudget = atlas.connection.newSpoolBudget();
  }

  public String name() {
    return atlas.spec.name();
  }

  /** Tells this dictionary's codes from those of any other, whatever its name or cluster. */
  public String identity() {
    return atlas.spec.identity();
  }

  public int shards() {
    return atlas.spec.shards();
  }

  public int replicas() {
    return atlas.spec.replicas();
  }

  /** The newest version: it includes every load that had committed when this was called. */
  public Snapshot latest() {
    return new Snapshot(atlas, lookups, latestHead());
  }

  private Head latestHead() {
    List<Version> newest =
        atlas.connection.ask(new CatalogRequest.Latest(atlas.spec.id())).versions();
    return newest.isEmpty() ? atlas.spec.emptyHead() : newest.get(0).head();
  }

  /** A committed version. Reading it needs only one replica of each shard that is touched. */
  public Snapshot at(long version) {
    return new Snapshot(atlas, lookups, head(version));
  }

  private Head head(long version) {
    if (version < 0) {
      throw PermacodeException.invalid("Versions count from 0.");
    }
    return version == 0 ? atlas.spec.emptyHead() : list(version, version).get(0).head();
  }

  /** Every committed load, oldest first. */
  public List<Version> versions() {
    long newest = latestHead().version();
    List<Version> versions = new ArrayList<>();
    while (versions.size() < newest) {
      versions.addAll(list(versions.size() + 1L, newest));
    }
    return versions;
  }

  private List<Version> list(long from, long to) {
    return atlas
        .connection
        .ask(new CatalogRequest.ListVersions(atlas.spec.id(), from, to))
        .versions();
  }

  /** Starts one writer's run of a load. Close it when its codes have been read. */
  public Load begin(LoadOptions options) {
    return new Load(atlas, options);
  }

  /**
   * Starts gathering strings for the load, run by another process, that gave the ticket. All of
   * this object's contributions share one budget for what they keep once it is sent.
   */
  public Contribution contribute(Ticket ticket, boolean wantCodes) {
    Connection connection = atlas.connection;
    Spool spool = new Spool(connection.scheduler(), connection.spill(), contributionsBudget);
    return new Contribution(atlas, spool, ticket, wantCodes);
  }

  /** Loads one batch under a random id. */
  public Loaded load(Strings values) {
    return load(
        String.format(
            "%016x%016x",
            atlas.connection.scheduler().randomLong(), atlas.connection.scheduler().randomLong()),
        values);
  }

  /** Loads one batch. The same id again gives the same version and codes. */
  public Loaded load(String id, Strings values) {
    try (Load load = begin(new LoadOptions(id, 0, 1, true))) {
      RowStream stream = load.newStream();
      stream.add(values);
      stream.end();
      LoadResult result = load.commit();
      long[] codes = new long[values.count()];
      int filled = 0;
      try {
        for (Codes next; (next = stream.nextCodes()) != null; filled += next.count()) {
          System.arraycopy(next.array(), 0, codes, filled, next.count());
        }
      } catch (PermacodeException failure) {
        throw load.unfinished(failure);
      }
      return new Loaded(result, new Codes(codes));
    }
  }

  /** Rereads every replica, and checks everything about the version that can be checked at rest. */
  public Verification verify(long version) {
    atlas.catchUpWith(Long.MAX_VALUE);
    return new Verifier(atlas, head(version)).run();
  }
}
