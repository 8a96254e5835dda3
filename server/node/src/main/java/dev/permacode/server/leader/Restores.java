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
import dev.permacode.server.catalog.Catalog;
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
 * whose replicas are then behind, and are repaired from the backup.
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

  /** Whether an earlier try has made this very dictionary, and nobody has resumed it since. */
  boolean hasBegun(CatalogRequest.BeginRestore request) {
    Optional<Long> earlier =
        catalog
            .layout(request.spec().name())
            .map(Layout::spec)
            .filter(it -> it.isRestored() && it.origin() == request.spec().origin())
            .map(DictionarySpec::id)
            .filter(id -> catalog.state(id).isUnresumedRestore());
    Optional<Head> target = earlier.flatMap(id -> catalog.state(id).restoreTarget());
    if (target.isPresent() && target.get().version() != request.target().version()) {
      throw new PermacodeException(
          Kind.EXISTS,
          "'%1$s' is an unfinished restore of version %2$d. Carry on with --version %2$d, or drop it first."
              .formatted(request.spec().name(), target.get().version()));
    }
    return target.or(() -> earlier.map(catalog::head)).equals(Optional.of(request.target()));
  }

  Command begin(CatalogRequest.BeginRestore request, Layout layout, long newestErasure) {
    for (Layout other : catalog.topology().layouts()) {
      if (other.spec().origin() == layout.spec().origin()
          && other.spec().id() != layout.spec().id()) {
        throw new PermacodeException(
            Kind.EXISTS,
            "The cluster has this dictionary already, as '%s'. Two would give the same codes to different strings, so drop it first."
                .formatted(other.spec().name()));
      }
    }
    RuleRecord rules = Frame.decode(RuleRecord.class, request.rules(), "The backup's rule");
    // What can't be read must not reach the log.
    FormatLevel.requireAllowed(RuleRecord.class, rules, catalog.topology().level());
    rules.terms().forEach(term -> term.rule().toRule());

    return new Command.BeginRestore(
        new Command.Create(layout),
        StoredHead.of(request.target()),
        DatedErasures.rulesToRestore(request, rules, newestErasure)
            .withSpellings(Spellings::sealed));
  }

  Reply.Restoring proceed(CatalogRequest.ContinueRestore request) {
    long id = request.dictionary();
    office.barrier();
    Layout layout = catalog.topology().layout(id);
    String waitingFor = "The catalog lacks some of its versions.";
    if (!request.versions().isEmpty()) {
      office.propose(
          new Command.AddVersions(
              id, request.versions().stream().map(frame -> read(frame, layout.spec())).toList()));
      pulses.hurry();
    } else if (catalog.state(id).restoreTarget().stream().allMatch(catalog.head(id)::equals)) {
      // Even if an earlier try has finished, since its strings may have been lost.
      List<String> behind = nodesBehind(layout, catalog.head(id));
      if (behind.isEmpty() && catalog.state(id).isRestoring()) {
        Holds.takeOverFromBackup(office, id);
        office.proposeChange(new Command.FinishRestore(id, layout.epoch()));
        pulses.hurry();
      }
      boolean isWhole = behind.isEmpty() && !catalog.state(id).isRestoring();
      waitingFor =
          isWhole
              ? ""
              : "These nodes lack some of its strings: " + StatusReport.names(behind) + ".";
    }
    return new Reply.Restoring(catalog.head(id).version(), waitingFor);
  }

  private static VersionRecord read(byte[] frame, DictionarySpec spec) {
    VersionRecord record = Frame.decode(VersionRecord.class, frame, "A version of the backup");
    if (!record.fits(spec)) {
      throw PermacodeException.invalid("A version of the backup does not fit its dictionary.");
    }
    return record;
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
