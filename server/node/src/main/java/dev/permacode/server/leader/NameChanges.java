package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.records.Command;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.leader.Changes.Change;
import java.util.Optional;

/** Renames and drops dictionaries. A request that has had its effect may come again. */
final class NameChanges {
  private final Office office;
  private final Catalog catalog;
  private final Pulses pulses;
  private final WitnessKeeper witness;

  NameChanges(Office office, Pulses pulses, WitnessKeeper witness) {
    this.office = office;
    this.catalog = office.catalog;
    this.pulses = pulses;
    this.witness = witness;
  }

  boolean isNamed(long dictionary, String name) {
    return catalog.layout(name).filter(it -> it.spec().id() == dictionary).isPresent();
  }

  void rename(CatalogRequest.Rename request, Change change) {
    long id = request.dictionary();
    awaitCurrentCatalog();
    DictionarySpec spec = catalog.topology().layout(id).spec();
    if (spec.formerNames().size() == request.renames()) {
      witness.refuseNameOfALostOne(request.name(), spec.origin());
      change.propose(new Command.Rename(id, request.renames(), request.name()));
    }
    if (isNamed(id, request.name())) {
      change.confirmUnlessStopped(id);
    } else if (catalog.topology().layout(id).spec().formerNames().size() == request.renames()) {
      throw change.refusal(taken(request.name()));
    } else {
      throw new PermacodeException(
          Kind.OUTCOME_UNKNOWN,
          "Someone else has renamed the dictionary meanwhile. See 'permacode list'.");
    }
  }

  static PermacodeException taken(String name) {
    return new PermacodeException(Kind.EXISTS, "A dictionary named '" + name + "' exists already.");
  }

  void drop(CatalogRequest.Drop request, Change change) {
    long id = request.dictionary();
    office.barrier();
    // Nobody has used an unfinished restore, and it can't take the word on a missing witness.
    boolean isUnused = catalog.state(id).hasNeverBeenWhole();
    if (!isUnused || !witness.checkIfMissing()) {
      awaitCurrentCatalog();
    }
    if (catalog.has(id) || !catalog.hasEverHad(id)) {
      catalog.requireNamed(id, request.name());
      change.propose(new Command.Drop(id, pulses.sightings.highestLostCode(id), true));
    }
    if (!isUnused
        && catalog.topology().dropped().stream()
            .anyMatch(it -> it.dictionary() == id && !it.wasStopped())) {
      change.confirm();
    }
  }

  /** The original's strings are deleted, so {@code requireWhole} must first find the copy's. */
  void replace(CatalogRequest.Replace request, Runnable requireWhole, Change change) {
    long copy = request.copy();
    awaitCurrentCatalog();
    if (!isNamed(copy, request.name())) {
      catalog.requireNamed(request.original(), request.name());
      refuseUnlessReplaceable(request);
      requireWhole.run();
      change.propose(new Command.Replace(request.original(), request.name(), copy));
    }
    if (!isNamed(copy, request.name())) {
      PermacodeException why = PermacodeException.unavailable("One of the two has just changed.");
      throw catalog.has(request.original()) ? change.refusal(why) : why;
    }
    change.confirm();
  }

  private void refuseUnlessReplaceable(CatalogRequest.Replace request) {
    Optional<String> why = catalog.copies().whyNotReplace(request.original(), request.copy());
    if (why.isPresent()) {
      throw PermacodeException.invalid(
          "'%s' can't replace '%s'. %s"
              .formatted(
                  catalog.topology().layout(request.copy()).spec().name(),
                  request.name(),
                  why.get()));
    }
  }

  /** In a restored catalog the name may be another dictionary's, and then that is stopped. */
  private void awaitCurrentCatalog() {
    office.barrier();
    if (witness.checkIfMissing() && catalog.isAnyOpen()) {
      throw witness.whyLoadsWait();
    }
  }
}
