package dev.permacode.server;

import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.Tree;
import java.time.Duration;
import java.util.List;

/**
 * How a node is set up.
 *
 * @param seeds the same list on every node; its first 1, 3 or 5 are the catalog's first voters
 * @param rack replicas of a shard are kept in different racks where that is possible
 * @param memoryBytes the heap that the node may use
 * @param repairAfter how long a node may be down before its replicas are rebuilt elsewhere
 * @param abandonAfter how long a load may have no living writer before it is aborted
 * @param scrubEvery how often every stored page is checked
 * @param fanOut how many nodes this one, as leader, talks to without relays
 */
public record NodeOptions(
    Address address,
    List<Address> seeds,
    String rack,
    long memoryBytes,
    Duration repairAfter,
    Duration abandonAfter,
    Duration scrubEvery,
    int fanOut) {

  public static NodeOptions defaults(Address address, List<Address> seeds) {
    return new NodeOptions(
        address,
        List.copyOf(seeds),
        "",
        Runtime.getRuntime().maxMemory(),
        Duration.ofMinutes(2),
        Duration.ofMinutes(1),
        Duration.ofHours(24),
        Tree.FAN_OUT);
  }

  /** Five voters from five seeds up: with three, one down and one restarting stall the catalog. */
  public List<Address> initialVoters() {
    return seeds.subList(0, seeds.size() >= 5 ? 5 : seeds.size() >= 3 ? 3 : 1);
  }

  public boolean isVoter() {
    return initialVoters().contains(address);
  }

  public NodeOptions withRack(String value) {
    return new NodeOptions(
        address, seeds, value, memoryBytes, repairAfter, abandonAfter, scrubEvery, fanOut);
  }

  public NodeOptions withMemoryBytes(long value) {
    return new NodeOptions(
        address, seeds, rack, value, repairAfter, abandonAfter, scrubEvery, fanOut);
  }

  public NodeOptions withRepairAfter(Duration value) {
    return new NodeOptions(
        address, seeds, rack, memoryBytes, value, abandonAfter, scrubEvery, fanOut);
  }

  public NodeOptions withAbandonAfter(Duration value) {
    return new NodeOptions(
        address, seeds, rack, memoryBytes, repairAfter, value, scrubEvery, fanOut);
  }

  public NodeOptions withScrubEvery(Duration value) {
    return new NodeOptions(
        address, seeds, rack, memoryBytes, repairAfter, abandonAfter, value, fanOut);
  }

  public NodeOptions withFanOut(int value) {
    return new NodeOptions(
        address, seeds, rack, memoryBytes, repairAfter, abandonAfter, scrubEvery, value);
  }
}
