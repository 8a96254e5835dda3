package dev.permacode.client.routing;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Signal;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Which node joins a dictionary's get-or-assign calls: the first fit holder of a shard that the
 * dictionary's id picks. Clients agree on it without asking anybody, and two that differ cost only
 * versions.
 *
 * <p>Rows go only to a node that has just been heard from, so a call that meets an outage has
 * certainly not committed. A node that was passed over is probed while calls go on, and gets them
 * back as soon as it is fit. Lateness alone passes over nobody, since the next would be as late.
 */
public final class JoinerChoice {
  private static final Duration WORD_LASTS = Duration.ofMillis(400);
  private static final Duration SILENT_AFTER = Duration.ofMillis(500);
  private static final Duration PROBE_LOST_AFTER = Duration.ofSeconds(2);
  private static final Duration LONGEST_SEARCH = Duration.ofSeconds(5);
  private static final Duration GRUDGE = Duration.ofSeconds(10);
  private static final Duration LOOK_AGAIN = Duration.ofMillis(100);

  /** The better first. */
  private enum Standing {
    FIT,
    /** It answers, but has failed calls lately or can't hear the leader. */
    TROUBLED,
    /** It has a probe that may yet be answered in time. */
    ASKED,
    SILENT,
    UNREACHABLE
  }

  private final ShardMap shardMap;
  private final Scheduler scheduler;
  private final Signal probed;
  private final Map<Integer, Candidate> candidates = new HashMap<>();

  public JoinerChoice(ShardMap shardMap) {
    this.shardMap = shardMap;
    this.scheduler = shardMap.context.scheduler();
    this.probed = new Signal(scheduler);
  }

  /** Empty if no candidate can be reached, or none answers in time. */
  public OptionalInt choose(Duration patience) {
    Deadline end =
        new Deadline(
            scheduler,
            Collections.max(
                List.of(SILENT_AFTER, Collections.min(List.of(patience, LONGEST_SEARCH)))));
    while (true) {
      CompletableFuture<Boolean> news = probed.next();
      Candidate best = best();
      Standing standing = best.standing;
      if (standing == Standing.FIT || standing == Standing.TROUBLED) {
        return OptionalInt.of(best.node);
      } else if (standing == Standing.UNREACHABLE || end.passed()) {
        return OptionalInt.empty();
      }
      scheduler.await(news, LOOK_AGAIN);
    }
  }

  /** Never waits. It probes the candidates up to the first that is, or may prove to be, fit. */
  private synchronized Candidate best() {
    List<Candidate> inOrder =
        Arrays.stream(shardMap.layout().joiners()).mapToObj(this::candidate).toList();
    for (Candidate each : inOrder) {
      each.review();
      if (each.standing == Standing.FIT || each.standing == Standing.ASKED) {
        return each;
      }
    }
    return Collections.min(inOrder, Comparator.comparing(each -> each.standing));
  }

  private synchronized Candidate candidate(int node) {
    return candidates.computeIfAbsent(node, Candidate::new);
  }

  /** The node has answered, but could not serve calls. Others are preferred for a while. */
  public synchronized void noteFailed(int node) {
    candidate(node).grudge = new Deadline(scheduler, GRUDGE);
  }

  /**
   * Sends the request, and returns the node's reply. It throws if none comes in time, if the node
   * has lost the request, or if it is no longer fit and another is.
   */
  public Reply ask(int node, NodeRequest.Assign request, Duration patience) {
    Call<?> call = shardMap.call(node, request);
    Optional<Call<Reply.Joining>> inquiry = Optional.empty();
    Deadline toInquire = new Deadline(scheduler, PROBE_LOST_AFTER);
    for (Duration wait = WORD_LASTS; !scheduler.await(call.future(), wait); wait = LOOK_AGAIN) {
      if (call.age().compareTo(patience) > 0
          || isReplaced(node)
          || inquiry.flatMap(JoinerChoice::answerTo).filter(it -> !it.hasRequest()).isPresent()) {
        break;
      } else if (toInquire.passed()) {
        inquiry.ifPresent(Call::cancel);
        inquiry = Optional.of(shardMap.call(node, new NodeRequest.AskJoiner(request.id())));
        toInquire.restart();
      }
    }
    inquiry.ifPresent(Call::cancel);
    Candidate asked = candidate(node);
    try {
      Reply reply = call.reply();
      asked.noteHeard();
      return reply;
    } catch (PermacodeException lost) {
      asked.forgetWord();
      throw lost;
    }
  }

  private synchronized boolean isReplaced(int node) {
    Candidate best = best();
    Candidate asked = candidate(node);
    asked.review();
    return best.standing.compareTo(Standing.TROUBLED) <= 0
        && asked.standing != Standing.ASKED
        && best.standing.compareTo(asked.standing) < 0;
  }

  private static Optional<Reply.Joining> answerTo(Call<Reply.Joining> probe) {
    try {
      return probe.isDone() ? Optional.of(probe.result()) : Optional.empty();
    } catch (PermacodeException unreachable) {
      return Optional.empty();
    }
  }

  /** All of its fields are guarded by the choice's monitor. */
  private final class Candidate {
    final int node;
    volatile Standing standing = Standing.ASKED;
    @Nullable Deadline grudge;
    private @Nullable Deadline word;
    private @Nullable Deadline toProbeAgain;
    private @Nullable Call<Reply.Joining> probe;
    private boolean hearsLeader = true;

    /** What it counts as while it has no word: {@code ASKED}, until a probe fails or is late. */
    private Standing withoutWord = Standing.ASKED;

    Candidate(int node) {
      this.node = node;
    }

    void noteHeard() {
      synchronized (JoinerChoice.this) {
        word = new Deadline(scheduler, WORD_LASTS);
        withoutWord = Standing.ASKED;
      }
    }

    void forgetWord() {
      synchronized (JoinerChoice.this) {
        word = null;
      }
    }

    void review() {
      readProbe();
      boolean isTroubled = !hearsLeader || isRunning(grudge);
      // Its answers to calls don't tell whether it hears the leader again.
      if (probe == null && (!isRunning(word) || !hearsLeader) && !isRunning(toProbeAgain)) {
        sendProbe();
      }
      if (isRunning(word)) {
        standing = isTroubled ? Standing.TROUBLED : Standing.FIT;
      } else {
        standing = withoutWord;
      }
    }

    private void sendProbe() {
      try {
        Call<Reply.Joining> sent = shardMap.call(node, new NodeRequest.AskJoiner(0));
        probe = sent;
        // The word counts from when it came, and not from when somebody next looks.
        var unused = sent.future().whenComplete((reply, failure) -> noteProbeEnded(sent));
      } catch (PermacodeException notInTheTopology) {
        withoutWord = Standing.UNREACHABLE;
      }
    }

    private void noteProbeEnded(Call<Reply.Joining> ended) {
      synchronized (JoinerChoice.this) {
        if (!ended.equals(probe)) {
          return;
        }
        probe = null;
        toProbeAgain = new Deadline(scheduler, LOOK_AGAIN);
        Optional<Reply.Joining> answer = answerTo(ended);
        if (answer.isPresent()) {
          hearsLeader = answer.get().hearsLeader();
          noteHeard();
        } else {
          word = null;
          withoutWord = Standing.UNREACHABLE;
        }
      }
      probed.raise();
    }

    private void readProbe() {
      Call<Reply.Joining> open = probe;
      if (open != null && open.age().compareTo(SILENT_AFTER) > 0 && !isRunning(word)) {
        withoutWord = Standing.SILENT;
      }
      if (open != null && open.age().compareTo(PROBE_LOST_AFTER) > 0) {
        probe = null;
        open.cancel();
      }
    }

    private static boolean isRunning(@Nullable Deadline span) {
      return span != null && !span.passed();
    }
  }
}
