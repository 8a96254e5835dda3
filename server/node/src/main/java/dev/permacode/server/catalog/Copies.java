package dev.permacode.server.catalog;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.AlteredRule;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Layout;
import dev.permacode.records.Closure;
import dev.permacode.records.RuleRecord;
import java.util.Optional;

/**
 * The conditions on a <em>copy</em>, which is a restore that has not been resumed. The leader asks
 * so as to explain a refusal, and each command asks again when it is applied.
 *
 * <p>A cluster may have a copy beside its original, as its <em>twin</em>, so that the shard count
 * can grow. The copy gives no code while it has a twin, so only one of the two ever does. {@code
 * grow.pml} models that.
 */
public final class Copies {
  private final Catalog catalog;
  private final CatalogState state;

  Copies(Catalog catalog, CatalogState state) {
    this.catalog = catalog;
    this.state = state;
  }

  /** Why a restore can't add this dictionary, if it can't. */
  public Optional<String> whyNotAdd(DictionarySpec spec) {
    synchronized (catalog) {
      return state.topology.layouts().stream()
          .map(Layout::spec)
          .filter(it -> it.origin() == spec.origin() && it.id() != spec.id())
          .filter(
              it ->
                  it.shards() >= spec.shards()
                      || state.topology.twinOf(it).isPresent()
                      || !catalog.isAtLevel(6))
          .findFirst()
          .map(
              it ->
                  "The cluster has this dictionary already, as '%s'. Two would give the same codes to different strings, so drop it first. It may have just one copy beside it, with more --shards."
                      .formatted(it.name()));
    }
  }

  /** Whether these are the rules that the copy was last given. */
  public boolean hasRules(long copy, RuleRecord rules) {
    AlteredRule given = RuleLog.of(rules).altered(copy);
    return catalog
        .restoredRule(copy)
        .filter(it -> it.number() == given.number() && it.options().equals(given.options()))
        .isPresent();
  }

  /** Why the copy can't go on from this version of a backup that has these rules, if it can't. */
  public Optional<String> whyNotCatchUp(long copy, Head from, RuleRecord rules) {
    synchronized (catalog) {
      DictionaryState now = catalog.state(copy);
      AlteredRule own = catalog.alteredRule(copy);
      if (!now.isUnresumedRestore()) {
        return Optional.of("It has been resumed.");
      } else if (now.isStopped() && !now.isRestoring()) {
        return Optional.of("It is stopped, since it may have lost versions.");
      } else if (!catalog.head(copy).equals(from)) {
        return Optional.of(
            "Its version %d is not one of the backup's.".formatted(catalog.head(copy).version()));
      } else if (rules.number() < own.number() || RuleLog.of(rules).lacks(own)) {
        return Optional.of("It has had an alter that the backup lacks.");
      }
      return Optional.empty();
    }
  }

  /** Why the copy can't take the original's place, if it can't. */
  public Optional<String> whyNotReplace(long original, long copy) {
    synchronized (catalog) {
      DictionarySpec spec = state.topology.layout(copy).spec();
      Head head = catalog.head(original);
      if (!catalog.state(copy).isUnresumedRestore()
          || state.topology.twinOf(spec).filter(it -> it.id() == original).isEmpty()) {
        return Optional.of(
            "It is not a restore of that dictionary's backup, or it has been resumed.");
      } else if (catalog.state(original).isStopped() || catalog.state(copy).isStopped()) {
        return Optional.of("One of them is stopped. See 'permacode status'.");
      } else if (catalog.state(copy).isRestoring()) {
        return Optional.of("Its restore has not finished. Run that again.");
      } else if (!catalog.head(copy).equals(head)) {
        return Optional.of(
            "It lacks the original's version %d, or has one of its own. Hold the original, back it up, and run the restore again."
                .formatted(head.version()));
      } else if (!catalog
          .alteredRule(copy)
          .options()
          .equals(catalog.alteredRule(original).options())) {
        return Optional.of("Their rules differ. Back the original up, and run the restore again.");
      }
      return Optional.empty();
    }
  }

  /** Before whatever would let the dictionary give a code, or have a version of its own. */
  public void refuseIfBesideATwin(DictionarySpec spec) {
    Optional<DictionarySpec> twin = state.topology.twinOf(spec);
    if (twin.isPresent() && catalog.state(spec.id()).isUnresumedRestore()) {
      throw PermacodeException.invalid(
          "'%1$s' and '%2$s' are copies of one dictionary, so only one may change, or they would give the same codes to different strings. First run 'permacode replace %2$s --with %1$s', or drop one."
              .formatted(spec.name(), twin.get().name()));
    }
  }

  /** The highest code of the twin, with its lost versions, if this dictionary lacks it, or 0. */
  public long highestCodeLackedOfTwin(DictionarySpec spec) {
    synchronized (catalog) {
      return state
          .topology
          .twinOf(spec)
          .map(
              it ->
                  Math.max(
                      catalog.head(it.id()).size(),
                      catalog.state(it.id()).closure().map(Closure::highestCode).orElse(0L)))
          .filter(code -> code > catalog.head(spec.id()).size())
          .orElse(0L);
    }
  }
}
