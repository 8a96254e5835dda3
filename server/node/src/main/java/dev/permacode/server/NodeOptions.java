package dev.permacode.server;

import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Tree;
import dev.permacode.core.security.Credential;
import dev.permacode.storage.FoldPolicy;
import dev.permacode.storage.MergePolicy;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * How a node is set up.
 *
 * @param seeds the same list on every node; its first 1, 3 or 5 are the catalog's first voters
 * @param allNodes every node of the cluster if {@code cluster start} starts them all, and otherwise
 *     empty. A voter then need not listen for others after its start.
 * @param rack replicas of a shard are kept in different racks where that is possible
 * @param memoryBytes the heap that the node may use
 * @param cacheBytes the cache of strings and indexes, which is outside the heap
 * @param repairAfter how long a node may be down before its replicas are rebuilt elsewhere
 * @param abandonAfter how long a load may have no living writer before it is aborted
 * @param scrubEvery how often every stored page is checked
 * @param fanOut how many nodes this one, as leader, talks to without relays
 * @param mergePolicy which pack files are merged; only tests change it
 * @param foldPolicy when indexes are folded into an old level; only tests change it
 * @param papers what it tells the leader of its credential, if it has one
 */
public record NodeOptions(
    Address address,
    List<Address> seeds,
    List<Address> allNodes,
    String rack,
    long memoryBytes,
    long cacheBytes,
    Duration repairAfter,
    Duration abandonAfter,
    Duration scrubEvery,
    int fanOut,
    MergePolicy mergePolicy,
    FoldPolicy foldPolicy,
    Optional<Reply.Papers> papers) {

  private static final long DEFAULT_CACHE_BYTES = 64 << 20;

  public static NodeOptions defaults(Address address, List<Address> seeds) {
    return new NodeOptions(
        address,
        List.copyOf(seeds),
        List.of(),
        "",
        Runtime.getRuntime().maxMemory(),
        DEFAULT_CACHE_BYTES,
        Duration.ofMinutes(2),
        Duration.ofMinutes(1),
        Duration.ofHours(24),
        Tree.FAN_OUT,
        MergePolicy.DEFAULT,
        FoldPolicy.DEFAULT,
        Optional.empty());
  }

  /** Five voters from five seeds up: with three, one down and one restarting stall the catalog. */
  public List<Address> initialVoters() {
    return seeds.subList(0, seeds.size() >= 5 ? 5 : seeds.size() >= 3 ? 3 : 1);
  }

  public boolean isVoter() {
    return initialVoters().contains(address);
  }

  public NodeOptions withAllNodes(List<Address> value) {
    return new NodeOptions(
        address,
        seeds,
        value,
        rack,
        memoryBytes,
        cacheBytes,
        repairAfter,
        abandonAfter,
        scrubEvery,
        fanOut,
        mergePolicy,
        foldPolicy,
        papers);
  }

  public NodeOptions withRack(String value) {
    return new NodeOptions(
        address,
        seeds,
        allNodes,
        value,
        memoryBytes,
        cacheBytes,
        repairAfter,
        abandonAfter,
        scrubEvery,
        fanOut,
        mergePolicy,
        foldPolicy,
        papers);
  }

  public NodeOptions withMemoryBytes(long value) {
    return withMemory(value, cacheBytes);
  }

  public NodeOptions withMemory(long heap, long cache) {
    return new NodeOptions(
        address,
        seeds,
        allNodes,
        rack,
        heap,
        cache,
        repairAfter,
        abandonAfter,
        scrubEvery,
        fanOut,
        mergePolicy,
        foldPolicy,
        papers);
  }

  public NodeOptions withRepairAfter(Duration value) {
    return new NodeOptions(
        address,
        seeds,
        allNodes,
        rack,
        memoryBytes,
        cacheBytes,
        value,
        abandonAfter,
        scrubEvery,
        fanOut,
        mergePolicy,
        foldPolicy,
        papers);
  }

  public NodeOptions withAbandonAfter(Duration value) {
    return new NodeOptions(
        address,
        seeds,
        allNodes,
        rack,
        memoryBytes,
        cacheBytes,
        repairAfter,
        value,
        scrubEvery,
        fanOut,
        mergePolicy,
        foldPolicy,
        papers);
  }

  public NodeOptions withScrubEvery(Duration value) {
    return new NodeOptions(
        address,
        seeds,
        allNodes,
        rack,
        memoryBytes,
        cacheBytes,
        repairAfter,
        abandonAfter,
        value,
        fanOut,
        mergePolicy,
        foldPolicy,
        papers);
  }

  NodeOptions withPapersOf(Credential credential) {
    Reply.Papers value =
        new Reply.Papers(
            credential.identity().expires().getEpochSecond(), credential.withdrawnCount());
    return new NodeOptions(
        address,
        seeds,
        allNodes,
        rack,
        memoryBytes,
        cacheBytes,
        repairAfter,
        abandonAfter,
        scrubEvery,
        fanOut,
        mergePolicy,
        foldPolicy,
        Optional.of(value));
  }

  public NodeOptions withFanOut(int value) {
    return new NodeOptions(
        address,
        seeds,
        allNodes,
        rack,
        memoryBytes,
        cacheBytes,
        repairAfter,
        abandonAfter,
        scrubEvery,
        value,
        mergePolicy,
        foldPolicy,
        papers);
  }

  public NodeOptions withPolicies(MergePolicy merges, FoldPolicy folds) {
    return new NodeOptions(
        address,
        seeds,
        allNodes,
        rack,
        memoryBytes,
        cacheBytes,
        repairAfter,
        abandonAfter,
        scrubEvery,
        fanOut,
        merges,
        folds,
        papers);
  }
}
