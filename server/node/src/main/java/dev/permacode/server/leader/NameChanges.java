package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.records.Command;
import dev.permacode.server.catalog.Catalog;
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

  void rename(CatalogRequest.Rename request) {
    long id = request.dictionary();
    awaitCurrentCatalog();
    DictionarySpec spec = catalog.topology().layout(id).spec();
    if (spec.formerNames().size() == request.renames()) {
      witness.refuseNameOfALostOne(request.name(), spec.origin());
      office.proposeChange(new Command.Rename(id, request.renames(), request.name()));
      pulses.hurry();
    }
    Proposed.run(() -> catalog.head(id)); // It may have been dropped meanwhile.
    if (isNamed(id, request.name())) {
      Proposed.run(() -> witness.requireRecordOf(id));
    } else if (catalog.topology().layout(id).spec().formerNames().size() == request.renames()) {
      throw taken(request.name());
    } else {
      throw new PermacodeException(
          Kind.OUTCOME_UNKNOWN,
          "Someone else has renamed the dictionary meanwhile. See 'permacode list'.");
    }
  }

  static PermacodeException taken(String name) {
    return new PermacodeException(Kind.EXISTS, "A dictionary named '" + name + "' exists already.");
  }

  void drop(CatalogRequest.Drop request) {
    long id = request.dictionary();
    office.barrier();
    // Nobody has used an unfinished restore, and it can't take the word on a missing witness.
    boolean isUnused = catalog.state(id).hasNeverBeenWhole();
    if (!isUnused || !witness.checkIfMissing()) {
      awaitCurrentCatalog();
    }
    if (catalog.has(id) || !catalog.hasEverHad(id)) {
      catalog.requireNamed(id, request.name());
      office.proposeChange(new Command.Drop(id, pulses.sightings.highestLostCode(id), true));
      pulses.hurry();
    }
    if (!isUnused
        && catalog.topology().dropped().stream()
            .anyMatch(it -> it.dictionary() == id && !it.wasStopped())) {
      Proposed.run(witness::requireRecordOfDrops);
    }
  }

  /** The original's strings are deleted, so {@code requireWhole} must first find the copy's. */
  void replace(CatalogRequest.Replace request, Runnable requireWhole) {
    long copy = request.copy();
    awaitCurrentCatalog();
    if (!isNamed(copy, request.name())) {
      catalog.requireNamed(request.original(), request.name());
      refuseUnlessReplaceable(request);
      requireWhole.run();
      office.proposeChange(new Command.Replace(request.original(), request.name(), copy));
      pulses.hurry();
    }
    if (!isNamed(copy, request.name())) {
      refuseUnlessReplaceable(request);
      throw PermacodeException.unavailable("One of the two has just changed.");
    }
    Proposed.run(witness::requireRecordOfDrops);
    Proposed.run(() -> witness.requireRecordOf(copy));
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
