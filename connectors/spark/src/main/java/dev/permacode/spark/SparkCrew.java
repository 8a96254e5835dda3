package dev.permacode.spark;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import dev.permacode.client.LoadResult;
import dev.permacode.client.Mark;
import dev.permacode.client.Receipt;
import dev.permacode.client.Ticket;
import dev.permacode.core.PermacodeException;
import dev.permacode.spark.Duties.Deliveries;
import dev.permacode.spark.Duties.Share;
import dev.permacode.spark.plan.Provenance;
import java.io.Serializable;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.spark.api.java.JavaRDD;

/**
 * The driver's side of a load. It knows which one task attempt stands for each partition, and so
 * which pools may be committed. The partitions of a pool that is lost or spoilt are read again.
 */
final class SparkCrew {
  private interface Visit extends Serializable {
    Deliveries run(String place);
  }

  private final Duties duties;
  private final Passes passes;

  private final Map<Integer, Share> shares = new TreeMap<>();
  private final Map<String, Receipt> receiptOfPool = new LinkedHashMap<>();
  private final Set<String> placesUsed = new HashSet<>();

  SparkCrew(Duties duties, Passes passes) {
    this.duties = duties;
    this.passes = passes;
  }

  void gather(Ticket ticket) {
    enlist(passes.readAll(gathering(ticket), this::refuseCodes));
  }

  /** Their digits would get codes of their own for ever. */
  private void refuseCodes(Supplier<Provenance> suspects) {
    if (!duties.reading().exact()) {
      Provenance cells = suspects.get();
      Evidence evidence = Evidence.of(cells);
      evidence.addShown(cells);
      for (String holder : evidence.marks().values()) {
        throw PermacodeException.invalid(
            "These are codes already, as the mark on %s shows. Load the column of their values, or use the option exact."
                .formatted(holder));
      }
    }
  }

  private Passes.Task<Share> gathering(Ticket ticket) {
    Duties tasks = duties;
    return (turn, rows) -> tasks.gather(turn, rows, ticket);
  }

  /** The shares take the place of those of the same partitions, and of any earlier pass. */
  private void enlist(Map<Integer, Share> read) {
    if (read.size() == passes.tallies().size()) {
      shares.clear();
    }
    shares.putAll(read);
    for (Share share : read.values()) {
      receiptOfPool.put(share.pool(), share.receipt());
      placesUsed.add(share.place());
    }
    receiptOfPool.keySet().retainAll(shares.values().stream().map(Share::pool).collect(toSet()));
  }

  List<Receipt> receipts() {
    return List.copyOf(receiptOfPool.values());
  }

  void deliver(List<Receipt> astray, Ticket ticket) {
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
    Visit visit = place -> tasks.deliver(poolsOfPlace.getOrDefault(place, Map.of()), ticket);
    for (Deliveries deliveries : visit(poolsOfPlace.keySet(), visit)) {
      for (Duties.Failure failure : deliveries.failures()) {
        throw new PermacodeException(failure.kind(), failure.message());
      }
      for (Duties.Delivery delivery : deliveries.made()) {
        receiptOfPool.put(delivery.pool(), delivery.receipt());
        lost.remove(delivery.pool());
      }
    }
    if (!lost.isEmpty()) {
      enlist(passes.readAgain(partitionsIn(lost), gathering(ticket)));
    }
  }

  private int[] partitionsIn(Set<String> pools) {
    return shares.entrySet().stream()
        .filter(share -> pools.contains(share.getValue().pool()))
        .mapToInt(Map.Entry::getKey)
        .toArray();
  }

  /** Runs one task for each place. If Spark runs it elsewhere, it finds none of its pools. */
  private List<Deliveries> visit(Set<String> places, Visit visit) {
    List<String> stops = List.copyOf(places);
    int[] all = IntStream.range(0, stops.size()).toArray();
    JavaRDD<Deliveries> tasks = passes.context().parallelize(stops, stops.size()).map(visit::run);
    return passes.run(() -> Jobs.collect(PlacedRdd.of(tasks, stops), all));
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

  /** For an id that another run committed: its input need not have been this one. */
  void requireAllIn(LoadResult load) {
    Duties tasks = duties;
    Mark version = load.mark();
    long misses =
        passes.readAll((turn, rows) -> tasks.check(rows, version)).values().stream()
            .mapToLong(Duties.Check::misses)
            .sum();
    if (misses > 0) {
      throw new PermacodeException(
          PermacodeException.Kind.MISSING,
          "Load '%s' is committed as version %d, and %d of these rows have values that are not in it. Load them with another id."
              .formatted(load.loadId(), load.version(), misses));
    }
  }
}
