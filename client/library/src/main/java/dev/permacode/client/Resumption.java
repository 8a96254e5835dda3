package dev.permacode.client;

import dev.permacode.client.routing.ClientContext;
import dev.permacode.client.routing.SeenHistory;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.protocol.ClusterStatus.WitnessState;
import dev.permacode.core.protocol.DictionaryInfo;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * One call of {@link Permacode#resume}, or of {@link Permacode#resumeWithNothingLost}. The cluster
 * makes its checks before it gives a token to act on. So the call is in doubt from the first token
 * that it sends back, whichever of its later steps fails.
 */
final class Resumption {
  private final ClientContext context;
  private final Map<String, Version> resumed = new TreeMap<>();
  private boolean mayHaveGivenUpVoters;
  private boolean hasSentAToken;

  Resumption(ClientContext context) {
    this.context = context;
  }

  Version resume(CatalogRequest.Resume word) {
    return tellingOfDoubt(() -> carryOut(word));
  }

  Map<String, Version> resumeAll(
      Function<String, Dictionary> open, UnaryOperator<CatalogRequest.Resume> amend) {
    return tellingOfDoubt(
        () -> {
          // This returns once the catalog has a leader, to which the rest is left.
          askWhile(nothingLostOf(""), Reply.Resumed::givesUpVoters);
          ClusterStatus status = context.ask(new CatalogRequest.Status(true));
          Reply.Dictionaries listed = context.ask(new CatalogRequest.ListDictionaries(true));
          List<CatalogRequest.Resume> words =
              checked(
                  listed.present().stream()
                      .filter(it -> it.state() != DictionaryInfo.State.RESTORING)
                      .filter(
                          it ->
                              status.witness() == WitnessState.MISSING
                                  || (!it.state().isUnfinished() && isStopped(open, it.name())))
                      .map(it -> amend.apply(nothingLostOf(it.name())))
                      .toList());
          if (!words.isEmpty()) {
            requireEveryDictionarySeen(status, listed);
          }
          words.forEach(word -> resumed.put(word.name(), carryOut(word)));
          return resumed;
        });
  }

  private static CatalogRequest.Resume nothingLostOf(String name) {
    return new CatalogRequest.Resume(name, 0, 0, true, false);
  }

  /**
   * Throws if any would be refused, and changes nothing. It passes over dictionaries that another
   * cluster has taken over, unless no other is left.
   */
  private List<CatalogRequest.Resume> checked(List<CatalogRequest.Resume> words) {
    List<CatalogRequest.Resume> passed = new ArrayList<>();
    List<PermacodeException> takenOver = new ArrayList<>();
    for (CatalogRequest.Resume word : words) {
      try {
        requireAboveAllSeen(word, context.ask(word));
        passed.add(word);
      } catch (PermacodeException refusal) {
        refusal.rethrowUnless(Kind.HALTED);
        takenOver.add(refusal);
      }
    }
    if (passed.isEmpty() && !takenOver.isEmpty()) {
      throw takenOver.get(0);
    }
    return passed;
  }

  private Version carryOut(CatalogRequest.Resume word) {
    return askWhile(word, answer -> answer.version().isEmpty()).version().orElseThrow();
  }

  private Reply.Resumed askWhile(CatalogRequest.Resume word, Predicate<Reply.Resumed> isAnOffer) {
    Deadline deadline = context.newDeadline();
    Reply.Resumed answer = context.ask(word);
    while (isAnOffer.test(answer)) {
      if (deadline.passed()) {
        throw PermacodeException.unavailable("The catalog keeps changing. Try again.");
      }
      requireAboveAllSeen(word, answer);
      hasSentAToken |= answer.token() != 0;
      mayHaveGivenUpVoters |= answer.givesUpVoters();
      answer = context.ask(word.withToken(answer.token()));
    }
    return answer;
  }

  private <T> T tellingOfDoubt(Supplier<T> steps) {
    try {
      return steps.get();
    } catch (PermacodeException failure) {
      if (!hasSentAToken) {
        throw failure;
      }
      throw new PermacodeException(
          Kind.OUTCOME_UNKNOWN, whatIsDone() + " " + failure.getMessage(), failure);
    }
  }

  private String whatIsDone() {
    if (!resumed.isEmpty()) {
      return "Only " + resumed.keySet() + " are resumed.";
    }
    return mayHaveGivenUpVoters
        ? "The catalog was told to go on without its missing voters, but the rest is not done."
        : "It may have been resumed: see 'permacode versions'.";
  }

  private void requireAboveAllSeen(CatalogRequest.Resume word, Reply.Resumed offer) {
    long highest =
        offer
            .dictionary()
            .flatMap(
                spec ->
                    offer
                        .surviving()
                        .flatMap(history -> SeenHistory.highestLost(context, spec, history)))
            .map(lost -> lost.size())
            .orElse(0L);
    if (offer.surviving().map(it -> word.after(it.head())).orElse(0L) < highest) {
      throw PermacodeException.invalid(
          "This client has seen codes of '%s' up to %d. Resume after that code, or a higher one. If it saw them in another copy, whose codes will never meet this one's, use a client with another state folder (XDG_STATE_HOME)."
              .formatted(word.name(), highest));
    }
  }

  private void requireEveryDictionarySeen(ClusterStatus status, Reply.Dictionaries listed) {
    List<String> lost = new ArrayList<>(SeenHistory.dictionariesOf(context, status.cluster()));
    Housekeeping.idsOf(listed).forEach(id -> lost.remove("%016x".formatted(id)));
    if (!lost.isEmpty()) {
      throw PermacodeException.invalid(
          "Something is lost: this client has seen a dictionary in this cluster, %1$s, that its catalog lacks. Stop the cluster, and put back its newest folders. Failing that, resume each dictionary with --after. If that one was given up before, delete %1$s.seen from this client's state folder."
              .formatted(lost.get(0)));
    }
  }

  private static boolean isStopped(Function<String, Dictionary> open, String name) {
    try {
      open.apply(name).latest();
      return false;
    } catch (PermacodeException e) {
      e.rethrowUnless(Kind.HALTED);
      return true;
    }
  }
}
