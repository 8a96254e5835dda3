package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.Reply.Witnessed;
import dev.permacode.records.Closure;
import dev.permacode.records.Command;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.catalog.LostHistory;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Judges the versions that nodes have seen and the catalog lacks. Each closes its dictionary,
 * unless an operator has given it up already; the nodes are then told to forget it.
 */
final class Witnesses {
  private static final System.Logger LOG = System.getLogger(Witnesses.class.getName());

  private final Office office;
  private final Catalog catalog;

  /** By node. All have been judged after a barrier, so none is merely news to this leader. */
  private final Map<Integer, List<Witnessed>> lost = new ConcurrentSkipListMap<>();

  Witnesses(Office office) {
    this.office = office;
    this.catalog = office.catalog;
  }

  void hear(int node, List<Witnessed> seen) {
    try {
      List<Witnessed> unknown = lostOf(node, seen);
      List<Closure> news =
          unknown.stream().filter(this::isNews).map(version -> closure(node, version)).toList();
      if (!news.isEmpty()) {
        news.forEach(closure -> LOG.log(Level.ERROR, closure.evidence()));
        office.propose(new Command.Close(news));
      }
      lost.compute(node, (_, _) -> unknown.isEmpty() ? null : unknown);
    } catch (PermacodeException e) {
      // Unable to tell, or to record it: either way this leader must not commit.
      office.leave();
    }
  }

  /** A version that is news may only have been committed since this leader last looked. */
  private List<Witnessed> lostOf(int node, List<Witnessed> seen) {
    List<Witnessed> suspects = unknown(seen);
    if (lost.getOrDefault(node, List.of()).containsAll(suspects)) {
      return suspects;
    }
    office.barrier();
    return unknown(suspects);
  }

  private List<Witnessed> unknown(List<Witnessed> seen) {
    return seen.stream().filter(each -> !catalog.knows(each.dictionary(), each.head())).toList();
  }

  private boolean isNews(Witnessed version) {
    return catalog.has(version.dictionary())
        && !isAbandoned(version)
        && catalog
            .closure(version.dictionary())
            .filter(closure -> closure.highestCode() >= version.head().size())
            .isEmpty();
  }

  private Closure closure(int node, Witnessed version) {
    long size = version.head().size();
    String evidence =
        ("The catalog has lost committed history: %s has seen a version %d, with codes up to %d."
                + " If the voters' newest catalog folders still exist, stop the voters and put"
                + " those back. %s")
            .formatted(
                catalog.topology().member(node),
                version.head().version(),
                size,
                LostHistory.PRICE_OF_GOING_BACK);
    return new Closure(version.dictionary(), evidence, size);
  }

  private boolean isAbandoned(Witnessed version) {
    return catalog.has(version.dictionary())
        && catalog.lineage(version.dictionary()).isResumedAfter(version.head().size());
  }

  List<Witnessed> abandoned() {
    return lost.values().stream()
        .flatMap(List::stream)
        .distinct()
        .filter(this::isAbandoned)
        .toList();
  }

  /** A dictionary that the catalog has lost whole can't be closed, nor get more codes. */
  List<String> lostDictionaries() {
    return lost.values().stream()
        .flatMap(List::stream)
        .map(Witnessed::dictionary)
        .distinct()
        .filter(dictionary -> !catalog.has(dictionary))
        .map(
            dictionary ->
                ("The catalog has lost dictionary %1$016x, whose files some nodes keep. If the"
                        + " voters' newest catalog folders still exist, stop the voters and put"
                        + " those back. %2$s Failing that, its codes can't be read any more: to give"
                        + " it up for good, delete the files data/%1$016x-* on every node.")
                    .formatted(dictionary, LostHistory.PRICE_OF_GOING_BACK))
        .toList();
  }
}
