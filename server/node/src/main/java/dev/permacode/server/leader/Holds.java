package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.ImportPlan;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.Version;
import dev.permacode.records.Command;
import dev.permacode.records.Hold;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.leader.Changes.Change;
import java.util.Optional;

/**
 * Holds a dictionary's loads, for an import or on an operator's word, and tells writers why they
 * can't begin.
 */
final class Holds {
  static final String IMPORTED =
      "Codes were imported, and the old system may have given more since.";

  private static final String ON_REQUEST =
      "An operator has run 'permacode hold', so that a copy can take over.";

  private Holds() {}

  /** A hold that it has already stays as it is. */
  static void begin(Office office, CatalogRequest.HoldLoads request, Change change) {
    Catalog catalog = office.catalog;
    long dictionary = request.dictionary();
    office.barrier();
    catalog.refuseIfClosed(dictionary);
    if (catalog.state(dictionary).isHeld()) {
      return;
    } else if (catalog.lineage(dictionary).resumptions().stream()
        .anyMatch(it -> it.version() > request.version())) {
      throw PermacodeException.invalid(
          "'%s' has been resumed meanwhile, and is not held."
              .formatted(nameOf(catalog, dictionary)));
    }
    change.propose(new Command.HoldLoads(new Hold(dictionary, ON_REQUEST)));
  }

  static void plan(Office office, long dictionary, ImportPlan plan, Change change) {
    if (plan.count() < 1
        || plan.size() >= Lineage.CODE_LIMIT
        || plan.size() < plan.count()
        || plan.size() - plan.count() < plan.parent().size()) {
      throw PermacodeException.invalid(
          "An import's codes must lie above the dictionary's, and below 2^47.");
    }
    Catalog catalog = office.catalog;
    office.barrier();
    catalog.refuseIfClosed(dictionary);
    catalog.copies().refuseIfBesideATwin(catalog.topology().layout(dictionary).spec());
    String reason = catalog.state(dictionary).hold().map(Hold::reason).orElse(IMPORTED);
    requireParent(catalog, dictionary, plan);
    change.propose(
        new Command.HoldLoads(new Hold(dictionary, reason, Optional.of(Hold.Plan.of(plan)))));
    requireParent(catalog, dictionary, plan);
  }

  private static void requireParent(Catalog catalog, long dictionary, ImportPlan plan) {
    if (!catalog.head(dictionary).equals(plan.parent())
        && catalog.committed(dictionary, plan.loadId()).isEmpty()) {
      throw PermacodeException.invalid(
          "'%s' gained a version while the pairs were being checked, so none was imported. Stop its loads, and import again."
              .formatted(nameOf(catalog, dictionary)));
    }
  }

  /** Not every resume ends a hold, so only a string after the last import shows that it ended. */
  static void takeOverFromBackup(Office office, long dictionary) {
    Lineage history = office.catalog.lineage(dictionary);
    if (!history.imports().isEmpty()
        && history.firstInUseAbove(history.imports().getLast().size()) > history.head().size()) {
      office.propose(new Command.HoldLoads(new Hold(dictionary, IMPORTED)));
    }
  }

  /** Whether a restore has its original's hold besides its own. */
  static boolean isInherited(Catalog catalog, long dictionary, Incarnations elsewhere) {
    return catalog.state(dictionary).isUnresumedRestore()
        && (elsewhere.isMovingIn()
            || catalog
                .state(dictionary)
                .hold()
                .filter(it -> it.reason().equals(IMPORTED))
                .isPresent());
  }

  /** A refusal is final, so it must not come from a leader that has been replaced. */
  static void refuseIfHeld(Office office, long dictionary, String loadId) {
    Catalog catalog = office.catalog;
    if (catalog.mayOpen(dictionary, loadId)) {
      return;
    }
    office.barrier();
    if (catalog.mayOpen(dictionary, loadId) || catalog.committed(dictionary, loadId).isPresent()) {
      return;
    } else if (Version.Kind.owns(loadId)) {
      throw PermacodeException.invalid(
          "The import was called off: another import or a resume came between, or its strings changed on their way. Import again.");
    }
    throw new PermacodeException(
        PermacodeException.Kind.HALTED,
        "Loads into '%1$s' are held. %2$s Once it has every code that is in use, run 'permacode resume %1$s'."
            .formatted(
                nameOf(catalog, dictionary),
                catalog.state(dictionary).hold().map(Hold::reason).orElse("")));
  }

  private static String nameOf(Catalog catalog, long dictionary) {
    return catalog.topology().layout(dictionary).spec().name();
  }
}
