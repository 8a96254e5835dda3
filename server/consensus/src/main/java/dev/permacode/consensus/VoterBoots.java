package dev.permacode.consensus;

import dev.permacode.core.env.Address;
import dev.permacode.core.wire.Tag;
import dev.permacode.records.Fence;
import dev.permacode.records.StoredAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The one run of each other voter that counts, so that a clone which shares a voter's address never
 * votes beside it. That is the run which the last {@link Fence} names, or the last that has come to
 * this voter from its {@link Gate} since. The {@link Voter}'s monitor guards it.
 */
final class VoterBoots {
  /** Stands for a voter of which two runs are heard of. Neither counts until it comes again. */
  static final long DISPUTED = 1;

  /**
   * The run that counts.
   *
   * @param isHearsay whether that was found out at this voter's own gate
   */
  record Run(@Tag(1) Peer peer, @Tag(2) long boot, @Tag(3) boolean isHearsay) {}

  /**
   * What a voter tells an asker.
   *
   * @param holder the asker's run that counts, or 0 for any
   * @param ticket lets one run take that place, once
   */
  record Place(@Tag(1) long holder, @Tag(2) long ticket) {
    static final Place NONE = new Place(0, 0);
  }

  private final Voter voter;
  private final Map<Peer, Long> changedAt = new HashMap<>();
  private final Map<Peer, Run> latest = new LinkedHashMap<>();

  private Fence fence = Fence.NONE;
  private long changes;
  private boolean hasMetAnotherRecord;

  VoterBoots(Voter voter) {
    this.voter = voter;
  }

  /** The last that it has heard of. */
  Fence fence() {
    return fence;
  }

  /** From another voter. */
  void learn(Fence told) {
    if (told.number() > fence.number() && told.isOfAnotherRecordThan(fence)) {
      // That one has slept through a restore of the witness. These runs must pass its term.
      fence = fence.followedBy(told.number(), fence.at(), withOwn());
    } else if (told.number() > fence.number()) {
      adopt(told);
    } else if (!hasMetAnotherRecord && fence.isOfAnotherRecordThan(told)) {
      // This one may be the sleeper, and then knows only runs that are long gone.
      hasMetAnotherRecord = true;
      latest.clear();
    }
  }

  void learnFromTheWitness(Fence read) {
    if (fence.isOfAnotherRecordThan(read)) {
      clear();
    }
    if (read.number() > fence.number()) {
      adopt(read);
    }
  }

  /**
   * A fence that it has passed already is older than what it has heard since. And a voter that is
   * new or at its gate may have missed the runs that have followed those which the fence names.
   */
  private void adopt(Fence later) {
    fence = later;
    hasMetAnotherRecord = false;
    if (later.number() <= Register.fencesBefore(voter.log.term())) {
      return;
    }
    latest.values().removeIf(it -> !later.names(it.peer.id(), it.boot));
    if (voter.gate().stage() != Gate.Stage.SHUT && voter.log.roster().names(voter.id())) {
      later
          .runs()
          .forEach(it -> note(new Peer(it.voter(), it.address().toAddress()), it.boot(), false));
    }
  }

  /**
   * A new voter has passed no gate, so it takes the runs from its leader. It waits until it has a
   * seat, since only from then on does every restarted voter come to it.
   */
  void learnFromTheLeader(List<Run> told) {
    if (voter.log.roster().names(voter.id())) {
      told.stream()
          .filter(it -> runOf(it.peer).isEmpty())
          .forEach(it -> note(it.peer, it.boot, true));
    }
  }

  List<Run> allWithOwn() {
    return Stream.concat(all().stream(), Stream.of(new Run(voter.peer(), voter.boot(), false)))
        .toList();
  }

  private List<Fence.Run> withOwn() {
    return allWithOwn().stream()
        .map(it -> new Fence.Run(it.peer.id(), it.boot, StoredAddress.of(it.peer.address())))
        .toList();
  }

  private void note(Peer peer, long boot, boolean isHearsay) {
    if (peer.id() != voter.id()) {
      put(new Run(peer, boot, isHearsay));
    }
  }

  /**
   * A run takes its place with the ticket from an earlier answer, so a late letter does nothing.
   */
  Place hear(Letter letter, Request.Ask ask) {
    Peer asker = letter.from();
    if (ask.ticket() == ticketFor(asker)) {
      put(new Run(asker, letter.boot(), false));
    }
    return new Place(runOf(asker).map(Run::boot).orElse(0L), ticketFor(asker));
  }

  private long ticketFor(Peer peer) {
    return voter.boot() + changedAt.getOrDefault(peer, 0L);
  }

  private void put(Run run) {
    latest.put(run.peer, run);
    changedAt.put(run.peer, ++changes);
  }

  Optional<Run> runOf(Peer peer) {
    return Optional.ofNullable(latest.get(peer));
  }

  List<Run> all() {
    return List.copyOf(latest.values());
  }

  /**
   * Several voters may have had the address. One that takes no part tells of none, since no gate
   * would come to it and put that right.
   */
  List<Run> at(Address address) {
    boolean takesPart = voter.gate().stage() != Gate.Stage.SHUT && voter.trouble().isEmpty();
    return all().stream().filter(it -> takesPart && it.peer.address().equals(address)).toList();
  }

  boolean isSuperseded(Peer peer, long boot) {
    return runOf(peer).filter(it -> it.boot != boot).isPresent();
  }

  /**
   * A restart forgets which runs count, so a voter at its gate takes that from the answers. A gate
   * takes two rounds, so of two voters that restart together one sees what the other has taken.
   */
  void learnFrom(VoterSurvey survey) {
    List<Run> told = new ArrayList<>();
    for (Reply.Status other : survey.found()) {
      if (other.fence().number() == fence.number()) {
        told.addAll(other.runs());
        if (other.stage() != Gate.Stage.SHUT) {
          told.add(new Run(other.peer(), other.boot(), true));
        }
      }
    }
    for (Run run : told) {
      Optional<Run> known = runOf(run.peer);
      if (known.isEmpty()) {
        note(run.peer, run.boot, true);
      } else if (known.get().isHearsay
          && known.get().boot != run.boot
          && known.get().boot != DISPUTED) {
        note(run.peer, DISPUTED, true);
      }
    }
  }

  void clear() {
    latest.clear();
    fence = Fence.NONE;
  }
}
