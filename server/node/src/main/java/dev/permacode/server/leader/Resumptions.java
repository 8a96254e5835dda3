package dev.permacode.server.leader;

import dev.permacode.consensus.Position;
import dev.permacode.core.Digests;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.protocol.AlteredRule;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Version;
import dev.permacode.records.Closure;
import dev.permacode.records.Command;
import dev.permacode.records.StoredPosition;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.catalog.DictionaryState;
import dev.permacode.server.catalog.LostHistory;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Takes an operator's word that a dictionary is to go on above some code. */
final class Resumptions {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final Office office;
  private final Catalog catalog;
  private final Pulses pulses;

  Resumptions(Office office, Pulses pulses) {
    this.office = office;
    this.catalog = office.catalog;
    this.pulses = pulses;
  }

  /** One that would only end a hold, or that repeats the last, gives nothing up. */
  boolean isWordOnALoss(long dictionary, CatalogRequest.Resume request) {
    return !request.onlyHeld()
        && (request.nothingLost()
            || catalog.state(dictionary).isStopped()
            || (!catalog.state(dictionary).isHeld()
                && !catalog.lineage(dictionary).isResumedAfter(request.after())));
  }

  /** Whether it would let loads go on, though no resume has said what the highest code is. */
  boolean opensWithNoCodeNamed(long dictionary, CatalogRequest.Resume request) {
    DictionaryState state = catalog.state(dictionary);
    // A resume that is not known to be this copy's may have come with its backup.
    return request.onlyHeld()
        ? state.isHeld() && !catalog.isJustResumedBy(office.era, dictionary)
        : request.nothingLost() && !state.isUnresumedRestore();
  }

  /**
   * It lifts a stop or ends a hold, and never both. The catalog must be current, and the nodes
   * heard. A witness that is missing is given up too.
   */
  Reply.Resumed resume(
      Layout layout,
      CatalogRequest.Resume request,
      boolean witnessIsMissing,
      Incarnations elsewhere,
      List<AlteredRule> witnessed,
      boolean lacksUnlistedErasure) {
    if (witnessIsMissing) {
      LostHistory.requireRightToGiveUp("the missing witness", request);
    }
    if (request.nothingLost()) {
      pulses.sightings.refuseIfChangesAreLost();
    }
    long dictionary = layout.spec().id();
    DictionaryState state = catalog.state(dictionary);
    Optional<Closure> closure = state.closure();
    Lineage before = catalog.lineage(dictionary);
    long after = request.after(before.head());
    List<AlteredRule> lostRules = lostRules(dictionary, elsewhere, witnessed);
    ResumeMeaning meaning =
        ResumeMeaning.of(
            request,
            state,
            witnessIsMissing,
            before.isResumedAfter(after),
            !lostRules.isEmpty(),
            Holds.isInherited(catalog, dictionary, elsewhere));
    boolean endsHold = meaning == ResumeMeaning.ENDS_HOLD;
    if (meaning == ResumeMeaning.NO_HOLD_TO_END) {
      catalog.refuseIfClosed(dictionary);
      return Reply.Resumed.as(newest(layout.spec(), before.head()));
    }
    if (endsHold) {
      catalog.copies().refuseIfBesideATwin(layout.spec());
    }
    if (meaning != ResumeMeaning.REPEAT) {
      long highest =
          Math.max(
              closure.map(Closure::highestCode).orElse(0L),
              pulses.sightings.highestLostCode(dictionary));
      // A restore that stays held may yet import their codes. The end of its hold answers for them.
      boolean staysAFreshRestore =
          meaning == ResumeMeaning.GIVES_UP_LOSS && state.isUnresumedRestore();
      LostHistory.requireAbove(
          Math.max(
              highest,
              staysAFreshRestore
                  ? 0
                  : Math.max(
                      elsewhere.highestCode(),
                      catalog.copies().highestCodeLackedOfTwin(layout.spec()))),
          request.name(),
          after);
      LostHistory.requireSizeCovered(request, layout.spec(), before.head());
      if (!lostRules.isEmpty() && !request.oldRule()) {
        throw LostHistory.ruleRefusal(request.name(), lostRules, catalog.alteredRule(dictionary));
      }
      requireWordOnErasures(request, lacksUnlistedErasure);
      requireEveryShard(layout, before.head());
      long token =
          Digests.fold(
              office.era,
              dictionary,
              before.resumptions().size(),
              closure.hashCode(),
              witnessIsMissing ? catalog.witness() : 0,
              endsHold ? before.head().digest() : 0);
      if (request.token() != token) {
        return Reply.Resumed.askAgainWith(token).about(layout.spec(), before);
      }
      if (witnessIsMissing) {
        giveUpWitness(request);
      }
      Position at = office.consensus.committed();
      office.propose(
          new Command.Resume(
              dictionary,
              after,
              office.era,
              request.oldRule(),
              new StoredPosition(at.term(), at.index()),
              endsHold,
              office.scheduler.now().toEpochMilli(),
              request.credential(),
              witnessed.stream()
                  .mapToLong(AlteredRule::number)
                  .reduce(elsewhere.ruleNumber(), Math::max),
              endsHold));
      pulses.hurry();
      awaitNodes(dictionary);
      if (state.isUnresumedRestore()
          && !catalog.state(dictionary).isStopped()
          && (endsHold
              ? catalog.state(dictionary).isUnresumedRestore()
              : !catalog.lineage(dictionary).isResumedAfter(after))) {
        throw PermacodeException.unavailable("A restore has just begun to add versions.");
      }
    }
    if (catalog.state(dictionary).isStopped()) {
      throw PermacodeException.unavailable("A node has just told of more that is lost.");
    }
    List<Lineage.Resumption> all = catalog.lineage(dictionary).resumptions();
    return Reply.Resumed.as(catalog.version(dictionary, all.getLast().version()));
  }

  private static void requireWordOnErasures(CatalogRequest.Resume request, boolean lacksUnlisted) {
    if (lacksUnlisted && !request.eraseAgain()) {
      throw PermacodeException.invalid(
          "'%s' lacks an erasure that has no list in the witness, so its values would be back. Either an earlier release made it, or the witness has lost the list. To go on, add --erase-again, and then repeat that erasure."
              .formatted(request.name()));
    }
  }

  private void giveUpWitness(CatalogRequest.Resume request) {
    boolean sparesCopies = request.nothingLost() && catalog.topology().level() >= 6;
    office.propose(new Command.Halt(LostHistory.WITNESS_REPLACED, sparesCopies));
    office.propose(new Command.Witness(0));
  }

  /** Whether the word is for {@link #keepCopy}. One that is being filled can take no version. */
  boolean keepsCopy(long dictionary, CatalogRequest.Resume request) {
    DictionaryState state = catalog.state(dictionary);
    return request.nothingLost()
        && catalog.topology().level() >= 6
        && state.isUnresumedRestore()
        && (!state.isStopped() || state.isRestoring());
  }

  /**
   * Gives up a missing witness for an unresumed restore, which gets no version and so can still
   * catch up. It gives no codes, so only the resume that ends its hold answers for its original's.
   */
  Reply.Resumed keepCopy(
      DictionarySpec spec,
      CatalogRequest.Resume request,
      boolean witnessIsMissing,
      boolean lacksUnlistedErasure) {
    pulses.sightings.refuseIfChangesAreLost();
    requireWordOnErasures(request, lacksUnlistedErasure);
    if (witnessIsMissing) {
      LostHistory.requireRightToGiveUp("the missing witness", request);
    }
    long token = Digests.fold(office.era, spec.id(), witnessIsMissing ? catalog.witness() : 0);
    if (request.token() != token) {
      return Reply.Resumed.askAgainWith(token);
    } else if (witnessIsMissing) {
      giveUpWitness(request);
    }
    Head head = catalog.head(spec.id());
    return Reply.Resumed.as(newest(spec, catalog.state(spec.id()).lastWhole().orElse(head)));
  }

  /** All at once, since one alter can bring back only one. None if it has that one now. */
  private List<AlteredRule> lostRules(
      long dictionary, Incarnations elsewhere, List<AlteredRule> witnessed) {
    AlteredRule present = catalog.alteredRule(dictionary);
    AlteredRule first = catalog.restoredRule(dictionary).orElse(present);
    Map<String, AlteredRule> lost = new LinkedHashMap<>();
    catalog
        .state(dictionary)
        .closure()
        .flatMap(Closure::lostRule)
        .ifPresent(it -> lost.put(it.options(), it.toAlteredRule()));
    witnessed.stream()
        .filter(it -> catalog.lacksRule(dictionary, it))
        .forEach(it -> lost.putIfAbsent(it.options(), it));
    for (AlteredRule theirs : elsewhere.rules()) {
      if ((theirs.number() >= first.number() && !theirs.options().equals(first.options()))
          || catalog.lacksRule(dictionary, theirs)) {
        lost.putIfAbsent(theirs.options(), theirs);
      }
    }
    if (lost.keySet().stream().allMatch(present.options()::equals)) {
      return List.of();
    }
    // Or the advice would be to leave it for another, and then to come back to it.
    elsewhere.rules().stream()
        .filter(it -> it.options().equals(present.options()))
        .filter(
            it ->
                catalog.lostRule(dictionary).filter(own -> own.number() < it.number()).isPresent())
        .forEach(it -> lost.putIfAbsent(it.options(), it));
    return List.copyOf(lost.values());
  }

  private Version newest(DictionarySpec spec, Head head) {
    return head.version() > 0
        ? catalog.version(spec.id(), head.version())
        : new Version(0, "", 0, head.size(), head.digest(), 0, 0, Version.Kind.LOAD, 0, "");
  }

  /**
   * Moves of replicas may be lost too. Nodes would then delete the only copies, as not being
   * theirs.
   */
  private void requireEveryShard(Layout layout, Head head) {
    int lacked = firstShardLacked(layout, head);
    if (lacked < layout.spec().shards()) {
      String holders =
          StatusReport.names(
              Arrays.stream(layout.holdersOf(lacked))
                  .mapToObj(node -> catalog.topology().member(node).address().toString())
                  .toList());
      throw PermacodeException.unavailable(
          "No running node has version %3$d of shard %1$d of '%2$s' whole. Start its nodes (%4$s), and any that have replaced them. If they were restored, their data/ must be whole, and no older than the voters' catalog/. If no copy has its strings, create another dictionary."
              .formatted(lacked, layout.spec().name(), head.version(), holders));
    }
  }

  /** Whether the running nodes have all of the dictionary that the catalog has. */
  boolean isPossible(Layout layout) {
    return firstShardLacked(layout, catalog.head(layout.spec().id())) == layout.spec().shards();
  }

  /** The number of shards, if some running node has that version of each. */
  private int firstShardLacked(Layout layout, Head head) {
    long dictionary = layout.spec().id();
    BitSet proved =
        prove(
            Arrays.stream(layout.nodes()),
            node -> new NodeRequest.Prove(dictionary, head, layout.shardsOf(node)));
    int[] rest = IntStream.range(0, layout.spec().shards()).filter(it -> !proved.get(it)).toArray();
    if (rest.length > 0) {
      // They may have moved since this catalog. Repair then finds them there.
      proved.or(
          prove(
              IntStream.range(0, catalog.topology().members().size()),
              _ -> new NodeRequest.ProveKept(dictionary, head, rest)));
    }
    return proved.nextClearBit(0);
  }

  private BitSet prove(IntStream nodes, IntFunction<NodeRequest<Reply.Proved>> request) {
    BitSet proved = new BitSet();
    Proofs.gather(office, pulses, nodes, request).values().forEach(proved::or);
    return proved;
  }

  /** So that the operator's next command finds no node that still holds the abandoned versions. */
  private void awaitNodes(long dictionary) {
    Deadline deadline = new Deadline(office.scheduler, PATIENCE);
    while (!deadline.passed()
        && pulses.sightings.abandoned().stream().anyMatch(v -> v.dictionary() == dictionary)) {
      office.scheduler.sleep(pulses.interval().dividedBy(4));
    }
  }
}
