package dev.permacode.consensus;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Permits;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** All that is decided without a leader: founding a cluster, and acting on an operator's word. */
final class Recovery {
  private static final System.Logger LOG = System.getLogger(Recovery.class.getName());
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration FENCE_TIMEOUT = Duration.ofSeconds(3);

  /** More terms than elections can ever use up. */
  private static final long LEAP = 1L << 32;

  private final Voter voter;
  private final Post post;
  private final Surveyor surveyor;
  private final Permits turn;

  Recovery(Voter voter, Post post, Surveyor surveyor) {
    this.voter = voter;
    this.post = post;
    this.surveyor = surveyor;
    this.turn = new Permits(voter.scheduler, 1);
  }

  /** The first seed founds the cluster, once all seeds are there, agree, and are new. */
  void foundIfDue(Survey survey) {
    List<Address> seeds = voter.setup.seeds();
    if (!seeds.getFirst().equals(voter.setup.self())
        || survey.answers().stream().anyMatch(Reply.Status::hasLog)
        || Advice.againstFounding(survey).isPresent()) {
      return;
    }
    long cluster = voter.scheduler.randomLong() | 1;
    List<Peer> voters = new ArrayList<>();
    for (Address seed : seeds) {
      voters.add(enlist(survey.answerAt(seed).orElseThrow(), cluster));
    }
    synchronized (voter) {
      if (voter.peer().equals(voters.getFirst()) && voter.log.isEmpty()) {
        voter.decree(Entry.of(voter.log.term() + 1, Roster.of(cluster, voters)));
      }
    }
  }

  private Peer enlist(Reply.Status node, long cluster) {
    if (node.boot() != voter.boot()) {
      return surveyor.enlist(node, cluster).peer();
    }
    voter.enlist(cluster);
    return voter.peer();
  }

  void declareGone(Address address) {
    surveyor.changeWord(
        word ->
            word.gone().contains(address)
                ? word
                : new Survey.Word(
                    Stream.concat(word.gone().stream(), Stream.of(address)).toList(), 0));
  }

  /** Shuts out the voters that were given up, if someone waits for them alone. */
  void fenceIfDue(Survey survey) {
    List<Address> gone = survey.silent();
    List<Address> back = survey.found().stream().map(Reply.Status::address).toList();
    surveyor.changeWord(
        word ->
            new Survey.Word(
                word.gone().stream().filter(it -> gone.contains(it) || !back.contains(it)).toList(),
                word.fence()));
    if (survey.awaited().isEmpty()
        && survey.provesHistory()
        && !survey.showsLeader()
        && survey.found().stream().anyMatch(node -> needsFence(node, survey))) {
      long term = leap(survey);
      for (Reply.Status node : survey.found()) {
        Request.Fence fence = new Request.Fence(node.boot(), term, gone, node.outage());
        post.ask(node.peer(), fence, Reply.Ack.class, FENCE_TIMEOUT);
      }
    }
  }

  /** A fence that reached only some of the voters counts for nothing. */
  private static boolean needsFence(Reply.Status node, Survey survey) {
    boolean partial =
        node.stage() == Gate.Stage.SHUT
            && survey.found().stream().anyMatch(other -> other.term() < node.term());
    return !survey.silent().isEmpty()
        && node.stage() != Gate.Stage.PASSED
        && (partial || !node.fenced().containsAll(survey.silent()));
  }

  /** At random, so that two who leap at once don't share a term. */
  private long leap(Survey survey) {
    return survey.highestTerm() + LEAP + Math.floorMod(voter.scheduler.randomLong(), LEAP);
  }

  void takeFence(Request.Fence fence) {
    synchronized (voter) {
      if (fence.term() > voter.log.term()) {
        LOG.log(Level.WARNING, "The catalog no longer waits for " + fence.gone() + ".");
        voter.observe(fence.term());
        surveyor.changeWord(_ -> new Survey.Word(fence.gone(), fence.term()));
      }
    }
  }

  /**
   * The node with the best log appends one entry, which has both the command and a roster of the
   * nodes that are there. No other log names those that lost theirs, so no leader can lack it.
   */
  void acceptLoss(byte[] command, boolean mayPassOn) {
    turn.run(
        () -> {
          Survey survey = surveyor.take(List.of());
          if (!survey.showsLoss()) {
            throw PermacodeException.unavailable(
                "The catalog is not waiting for a word on lost history.");
          }
          Reply.Status best = survey.best().orElseThrow();
          if (best.boot() == voter.boot()) {
            goOn(survey, command);
          } else if (mayPassOn) {
            Request word =
                new Request.AcceptLoss(best.boot(), survey.silent(), command, best.outage());
            post.ask(best.peer(), word, Reply.Ack.class, TIMEOUT);
          } else {
            throw PermacodeException.unavailable("It no longer has the best log.");
          }
        });
  }

  private void goOn(Survey survey, byte[] command) {
    Set<Peer> voters = new LinkedHashSet<>(List.of(voter.peer()));
    for (Peer was : survey.roster().everyone()) {
      Optional<Reply.Status> there = survey.find(was.id()).or(() -> survey.answerAt(was.address()));
      if (there.isPresent() && !there.get().hasLog() && survey.find(was.id()).isEmpty()) {
        voters.add(enlist(there.get(), survey.cluster()));
      } else if (there.isPresent() && there.get().cluster() == survey.cluster()) {
        voters.add(there.get().peer());
      }
    }
    Roster roster = Roster.of(survey.cluster(), List.copyOf(voters));
    Entry entry = new Entry(leap(survey), command, Optional.of(roster));
    synchronized (voter) {
      Reply.Status before = survey.own();
      if (voter.boot() != before.boot()
          || voter.log.term() != before.term()
          || !voter.log.last().equals(before.last())) {
        throw PermacodeException.unavailable("The catalog has changed meanwhile. Try again.");
      }
      LOG.log(Level.WARNING, "The catalog goes on from this node's log, which may lack history.");
      voter.decree(entry);
    }
    voter.awaitSaved();
  }
}
