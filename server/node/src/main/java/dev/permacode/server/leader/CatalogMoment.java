package dev.permacode.server.leader;

import dev.permacode.consensus.Position;
import dev.permacode.core.protocol.Progress;
import dev.permacode.core.protocol.Settlement;
import dev.permacode.core.protocol.Topology;
import dev.permacode.records.Attempt;
import dev.permacode.server.catalog.Catalog;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * What acts that can't be undone may rest on, as the catalog had it at one moment. They go by the
 * last moment that the witness has: see journal/fence.md.
 *
 * @param at an entry of the log at or after that moment
 * @param resumptions how many the dictionaries had had
 */
record CatalogMoment(
    Position at, Topology topology, long lastAttempt, Set<Long> openAttempts, int resumptions) {
  static CatalogMoment now(Office office) {
    Catalog catalog = office.catalog;
    Topology topology;
    long lastAttempt;
    Set<Long> open;
    int resumptions;
    synchronized (catalog) {
      topology = catalog.topology();
      lastAttempt = catalog.lastAttempt();
      open = catalog.attempts().stream().map(Attempt::id).collect(Collectors.toSet());
      resumptions = resumptionsIn(catalog);
    }
    return new CatalogMoment(
        office.consensus.committed(), topology, lastAttempt, open, resumptions);
  }

  static int resumptionsIn(Catalog catalog) {
    synchronized (catalog) {
      return catalog.topology().layouts().stream()
          .mapToInt(it -> catalog.lineage(it.spec().id()).resumptions().size())
          .sum();
    }
  }

  /** Whether nodes may be waiting to act on a change that has come since. An opening is none. */
  boolean isOutdatedIn(Catalog catalog) {
    synchronized (catalog) {
      long begun = catalog.lastAttempt() - lastAttempt;
      return catalog.topology().revision() != topology.revision()
          || catalog.attempts().size() < openAttempts.size() + begun;
    }
  }

  /** For a pulse that has this progress. */
  Settlement settle(List<Progress> progress) {
    Set<Long> closed = new TreeSet<>(openAttempts);
    progress.forEach(it -> Arrays.stream(it.openAttempts()).forEach(closed::remove));
    return new Settlement(
        topology.revision(), lastAttempt, closed.stream().mapToLong(id -> id).toArray());
  }
}
