package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.values.ValueKind;
import dev.permacode.records.Command;
import dev.permacode.records.ErasedPlaces;
import dev.permacode.records.PurgeTerm;
import dev.permacode.records.StoredKind;
import dev.permacode.records.Sweep;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.catalog.DictionaryState;
import dev.permacode.server.catalog.Facts;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.stream.Gatherers;

/**
 * Erases the awaited values that loads and imports bring. The nodes hide those from the start, so
 * this is only for their bytes. Each new string is searched once.
 */
final class Sweeps {
  private static final System.Logger LOG = System.getLogger(Sweeps.class.getName());

  /** So that a stream's versions share a search. */
  private static final Duration PAUSE = Duration.ofSeconds(5);

  private final Office office;
  private final Catalog catalog;
  private final Pulses pulses;
  private final EraseRequests requests;
  private final Deadline pause;
  private String lastTrouble = "";

  Sweeps(Office office, Pulses pulses, EraseRequests requests) {
    this.office = office;
    this.catalog = office.catalog;
    this.pulses = pulses;
    this.requests = requests;
    this.pause = new Deadline(office.scheduler, PAUSE);
  }

  /** For one task. One dictionary's trouble holds up no other. */
  void runIfDue() {
    if (!pause.passed()) {
      return;
    }
    String trouble = "";
    for (Layout layout : catalog.topology().layouts()) {
      try {
        sweep(layout.spec().id());
      } catch (PermacodeException e) {
        trouble =
            "The new strings of '%s' have yet to be searched for erased values, which stay hidden. %s"
                .formatted(layout.spec().name(), e.getMessage());
      }
    }
    if (!trouble.isEmpty() && !trouble.equals(lastTrouble) && office.isHeld()) {
      LOG.log(Level.WARNING, trouble);
    }
    lastTrouble = trouble;
    pause.restart();
  }

  private void sweep(long dictionary) {
    Sweep last;
    Head head;
    ValueKind kind;
    synchronized (catalog) {
      DictionaryState state = catalog.state(dictionary);
      last = catalog.has(dictionary) ? new Facts(catalog).sweep(dictionary).orElse(null) : null;
      if (last == null || state.isStopped() || state.isUnresumedRestore()) {
        return;
      }
      head = catalog.head(dictionary);
      kind = catalog.rule(dictionary).rule().kind();
    }
    long after = kind == ValueKind.BYTES || kind == last.kind().toKind() ? last.size() : 0;
    if (after < head.size()) {
      new ListedStrings(office, pulses, dictionary, head)
          .find(after, new long[0], kind).stream()
              .gather(Gatherers.windowFixed(ValueLists.MOST_VALUES))
              .forEach(some -> erase(dictionary, head, some));
      office.propose(
          new Command.NoteSweep(
              new Sweep(dictionary, last.erasure(), head.size(), StoredKind.of(kind))));
    }
  }

  /** With the last erasure's term, so that it brings no purge forward. */
  private void erase(long dictionary, Head head, List<Reply.Printed> strings) {
    ErasedPlaces places = ListedStrings.placesOf(strings);
    long within =
        catalog
            .erasedBy(dictionary, catalog.lastErasureList(dictionary))
            .flatMap(ErasedPlaces::term)
            .map(PurgeTerm::withinMillis)
            .orElse(0L);
    requests.carryOut(
        new CatalogRequest.Erase(dictionary, head, places.shards(), places.positions(), "")
            .with(new long[0], Duration.ofMillis(within)));
  }
}
