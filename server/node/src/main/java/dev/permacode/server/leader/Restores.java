package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.values.Spellings;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.records.Command;
import dev.permacode.records.Frame;
import dev.permacode.records.RuleRecord;
import dev.permacode.records.StoredHead;
import dev.permacode.records.VersionRecord;
import dev.permacode.records.VersionSplit;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.leader.Changes.Change;
import dev.permacode.server.legacy.DatedErasures;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * A restore never takes the catalog back. It adds a dictionary with the backup's version records,
 * whose replicas are then behind, and are repaired from the backup. Until that dictionary is
 * resumed, another restore adds later versions to it in the same way.
 */
final class Restores {
  private final Office office;
  private final Catalog catalog;
  private final Pulses pulses;

  Restores(Office office, Pulses pulses) {
    this.office = office;
    this.catalog = office.catalog;
    this.pulses = pulses;
  }

  /**
   * The dictionary that an earlier restore made under this name, if nobody has resumed it since.
   */
  Optional<DictionarySpec> earlier(CatalogRequest.BeginRestore request) {
    return catalog
        .layout(request.spec().name())
        .map(Layout::spec)
        .filter(
            it ->
                it.origin() == request.spec().origin()
                    && catalog.state(it.id()).isUnresumedRestore());
  }

  /** Whether it has the request's target and rules already. */
  boolean isAimedAt(DictionarySpec copy, CatalogRequest.BeginRestore request) {
    return targetOf(copy.id()).equals(request.target())
        && catalog.copies().hasRules(copy.id(), rulesIn(request));
  }

  private Head targetOf(long dictionary) {
    synchronized (catalog) {
      return catalog.state(dictionary).restoreTarget().orElse(catalog.head(dictionary));
    }
  }

  Command begin(CatalogRequest.BeginRestore request, Layout layout, long newestErasure) {
    Optional<String> why = catalog.copies().whyNotAdd(layout.spec());
    if (why.isPresent()) {
      throw new PermacodeException(Kind.EXISTS, why.get());
    }
    return new Command.BeginRestore(
        new Command.Create(layout),
        StoredHead.of(request.target()),
        rulesToRestore(request, newestErasure));
  }

  void catchUp(
      DictionarySpec copy, CatalogRequest.BeginRestore request, long newestErasure, Change change) {
    Head head = catalog.head(copy.id());
    if (head.version() > request.target().version()) {
      throw new PermacodeException(
          Kind.EXISTS,
          "'%s' has version %d already, so it can't go back to %d. Restore a later one, or drop it first."
              .formatted(copy.name(), head.version(), request.target().version()));
    }
    Head from =
        request
            .from()
            .filter(it -> it.version() == head.version())
            .orElseThrow(() -> overtaken(copy));
    RuleRecord rules = rulesToRestore(request, newestErasure);
    Optional<String> why = catalog.copies().whyNotCatchUp(copy.id(), from, rules);
    if (why.isPresent()) {
      throw new PermacodeException(
          Kind.EXISTS,
          "'%s' can't catch up with this backup. %s To restore the backup afresh, drop it first."
              .formatted(copy.name(), why.get()));
    }
    change.propose(
        new Command.CatchUp(
            copy.id(), StoredHead.of(from), StoredHead.of(request.target()), rules));
    if (!isAimedAt(copy, request)) {
      throw overtaken(copy);
    }
  }

  private static PermacodeException overtaken(DictionarySpec copy) {
    return new PermacodeException(
        Kind.EXISTS, "Another command has changed '%s' meanwhile.".formatted(copy.name()));
  }

  private RuleRecord rulesToRestore(CatalogRequest.BeginRestore request, long newestErasure) {
    return DatedErasures.rulesToRestore(request, rulesIn(request), newestErasure)
        .withSpellings(Spellings::sealed);
  }

  private RuleRecord rulesIn(CatalogRequest.BeginRestore request) {
    RuleRecord rules = Frame.decode(RuleRecord.class, request.rules(), "The backup's rule");
    // What can't be read must not reach the log.
    FormatLevel.requireAllowed(RuleRecord.class, rules, catalog.topology().level());
    rules.terms().forEach(term -> term.rule().toRule());

    return rules;
  }

  Reply.Restoring proceed(CatalogRequest.ContinueRestore request, Change change) {
    long id = request.dictionary();
    office.barrier();
    Layout layout = catalog.topology().layout(id);
    String waitingFor = "The catalog lacks some of its versions.";
    if (request.target().filter(it -> !it.equals(targetOf(id))).isPresent()) {
      throw overtaken(layout.spec());
    } else if (!request.versions().isEmpty()) {
      change.propose(read(request, layout.spec()));
    } else if (catalog.state(id).restoreTarget().stream().allMatch(catalog.head(id)::equals)) {
      // Even if an earlier try has finished, since its strings may have been lost.
      Head head = catalog.head(id);
      List<String> behind = nodesBehind(layout, head);
      if (behind.isEmpty() && catalog.state(id).isRestoring()) {
        Holds.takeOverFromBackup(office, id);
        change.propose(
            new Command.FinishRestore(id, layout.epoch(), Optional.of(StoredHead.of(head))));
      }
      boolean isWhole = behind.isEmpty() && !catalog.state(id).isRestoring();
      if (isWhole) {
        change.confirmUnlessStopped(id);
      }
      waitingFor =
          isWhole
              ? ""
              : "These nodes lack some of its strings: " + StatusReport.names(behind) + ".";
    }
    return new Reply.Restoring(catalog.head(id).version(), waitingFor);
  }

  private static Command read(CatalogRequest.ContinueRestore request, DictionarySpec spec) {
    List<VersionRecord> records = decode(VersionRecord.class, request.versions());
    List<VersionSplit> splits = decode(VersionSplit.class, request.splits());
    if (!records.stream().allMatch(it -> it.fits(spec))
        || !(splits.isEmpty() || splits.size() == records.size())
        || !IntStream.range(0, splits.size())
            .allMatch(i -> splits.get(i).fits(records.get(i), spec))) {
      throw PermacodeException.invalid("A version of the backup does not fit its dictionary.");
    }
    return new Command.AddVersions(spec.id(), records, splits);
  }

  private static <T> List<T> decode(Class<T> type, List<byte[]> frames) {
    return frames.stream().map(it -> Frame.decode(type, it, "A version of the backup")).toList();
  }

  /** Refuses unless the dictionary's nodes have all of its strings. */
  void requireWhole(long dictionary) {
    Layout layout = catalog.topology().layout(dictionary);
    List<String> behind = nodesBehind(layout, catalog.head(dictionary));
    if (!behind.isEmpty()) {
      throw PermacodeException.invalid(
          "These nodes lack some strings of '%s': %s. See 'permacode status'."
              .formatted(layout.spec().name(), StatusReport.names(behind)));
    }
  }

  /** Each shard needs a majority, and also waits for any holder that nothing ails. */
  private List<String> nodesBehind(Layout layout, Head head) {
    Map<Integer, BitSet> proved =
        Proofs.gather(
            office,
            pulses,
            Arrays.stream(layout.nodes()),
            node -> new NodeRequest.Prove(layout.spec().id(), head, layout.shardsOf(node)));
    Set<Integer> behind = new TreeSet<>();
    for (int shard : IntStream.range(0, layout.spec().shards()).toArray()) {
      int[] lacking =
          Arrays.stream(layout.holdersOf(shard))
              .filter(node -> !proved.getOrDefault(node, new BitSet()).get(shard))
              .toArray();
      boolean hasMajority = layout.spec().replicas() - lacking.length >= layout.spec().majority();
      Arrays.stream(lacking).filter(node -> !hasMajority || isWell(node)).forEach(behind::add);
    }
    return behind.stream()
        .map(node -> catalog.topology().member(node).address().toString())
        .toList();
  }

  private boolean isWell(int node) {
    return pulses.health(node).filter(health -> health.trouble().isEmpty()).isPresent();
  }
}
