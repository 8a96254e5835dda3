package dev.permacode.spark;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import dev.permacode.client.Crew;
import dev.permacode.client.LoadResult;
import dev.permacode.client.Receipt;
import dev.permacode.client.Ticket;
import dev.permacode.core.PermacodeException;
import dev.permacode.spark.Duties.Deliveries;
import dev.permacode.spark.Duties.Share;
import java.io.Serializable;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;

/**
 * The driver's side of a load. It knows which one task attempt stands for each partition, and so
 * which pools may be committed. The partitions of a pool that is lost or spoilt are read again.
 */
final class SparkCrew implements Crew {
  private static final int MAX_READS = 8;

  private interface Errand extends Serializable {
    Deliveries run(String place);
  }

  private final Duties duties;
  private final Rows input;
  private final Map<Integer, Share> shares = new TreeMap<>();
  private final Map<String, Receipt> receiptOfPool = new LinkedHashMap<>();
  private final Set<String> placesUsed = new HashSet<>();
  private int reads;

  SparkCrew(Target target, Rows input, boolean wantCodes) {
    this.duties = new Duties(target, UUID.randomUUID().toString(), wantCodes);
    this.input = input;
  }

  String name() {
    return duties.crew();
  }

  void gather(Ticket ticket) {
    gather(allPartitions(), ticket);
  }

  private int[] allPartitions() {
    return IntStream.range(0, input.partitions()).toArray();
  }

  private void gather(int[] partitions, Ticket ticket) {
    if (++reads > MAX_READS) {
      throw PermacodeException.unavailable(
          "Executors lost their strings %d times. See whether they keep dying, or are short of memory."
              .formatted(MAX_READS));
    }
    Duties tasks = duties;
    boolean again = reads > 1;
    List<Share> read =
        input.run(
            partitions,
            Share.class,
            (partition, rows) -> tasks.gather(partition, rows, ticket, again));
    for (int i = 0; i < partitions.length; i++) {
      Share share = read.get(i);
      shares.put(partitions[i], share);
      receiptOfPool.put(share.pool(), share.receipt());
      placesUsed.add(share.place());
    }
  }

  @Override
  public List<Receipt> receipts() {
    return List.copyOf(receiptOfPool.values());
  }

  @Override
  public void deliver(List<Receipt> astray, Ticket ticket) {
    if (ticket.isCommitted()) {
      return;
    }
    Set<Receipt> wanted = Set.copyOf(astray);
    List<Share> asked =
        shares.values().stream().filter(s -> wanted.contains(receiptOfPool.get(s.pool()))).toList();
    Map<String, Map<String, Set<Long>>> poolsOfPlace =
        asked.stream()
            .collect(
                groupingBy(
                    Share::place, groupingBy(Share::pool, mapping(Share::attempt, toSet()))));
    Set<String> lost = asked.stream().map(Share::pool).collect(toSet());
    Duties tasks = duties;
    Errand errand = place -> tasks.deliver(poolsOfPlace.getOrDefault(place, Map.of()), ticket);
    for (Deliveries deliveries : visit(poolsOfPlace.keySet(), errand)) {
      for (Duties.Failure failure : deliveries.failures()) {
        throw new PermacodeException(failure.kind(), failure.message());
      }
      for (Duties.Delivery delivery : deliveries.made()) {
        receiptOfPool.put(delivery.pool(), delivery.receipt());
        lost.remove(delivery.pool());
      }
    }
    if (!lost.isEmpty()) {
      gather(partitionsIn(lost), ticket);
      receiptOfPool.keySet().removeAll(lost);
    }
  }

  private int[] partitionsIn(Set<String> pools) {
    return shares.entrySet().stream()
        .filter(share -> pools.contains(share.getValue().pool()))
        .mapToInt(Map.Entry::getKey)
        .toArray();
  }

  /** Runs one task for each place. If Spark runs it elsewhere, it finds none of its pools. */
  private List<Deliveries> visit(Set<String> places, Errand errand) {
    List<String> stops = List.copyOf(places);
    int[] all = IntStream.range(0, stops.size()).toArray();
    JavaRDD<byte[]> tasks =
        JavaSparkContext.fromSparkContext(input.batches().context())
            .parallelize(stops, stops.size())
            .mapPartitions(stop -> Jobs.result(Deliveries.class, errand.run(stop.next())));
    return Jobs.run(PlacedRdd.of(tasks, stops), all, Deliveries.class);
  }

  /** Has executors fetch their codes, if they were committed, and let go of everything else. */
  void disband(Optional<Ticket> committed) {
    Duties tasks = duties;
    Ticket ticket = committed.orElse(null);
    Set<String> wanted = new HashSet<>(receiptOfPool.keySet());
    try {
      if (!placesUsed.isEmpty()) {
        visit(placesUsed, place -> tasks.disband(wanted, ticket));
      }
    } catch (PermacodeException poolsExpire) {
      // The load's outcome is settled, and the frame finds by string what no executor has kept.
    }
  }

  Tally tally() {
    return shares.values().stream().map(Share::tally).reduce(Tally.ZERO, Tally::plus);
  }

  /** For an id that another run committed: its input need not have been this one. */
  Tally requireAllIn(LoadResult load) {
    Duties tasks = duties;
    long version = load.version();
    Tally tally =
        input
            .run(allPartitions(), Tally.class, (unused, rows) -> tasks.check(rows, version))
            .stream()
            .reduce(Tally.ZERO, Tally::plus);
    if (tally.misses() > 0) {
      throw new PermacodeException(
          PermacodeException.Kind.MISSING,
          "Load '%s' is committed as version %d, and %d of these rows have values that are not in it. Load them with another id."
              .formatted(load.loadId(), version, tally.misses()));
    }
    return tally;
  }
}
