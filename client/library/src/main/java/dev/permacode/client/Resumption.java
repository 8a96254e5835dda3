package dev.permacode.client;

import dev.permacode.client.routing.ClientContext;
import dev.permacode.client.routing.SeenHistory;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Version;

/**
 * One call of {@link Permacode#resume}. The cluster makes its checks before it gives a token to act
 * on.
 */
final class Resumption {
  private final ClientContext context;
  private final CatalogRequest.Resume word;
  private boolean mayHaveGivenUpVoters;
  private boolean mayHaveResumed;

  Resumption(ClientContext context, CatalogRequest.Resume word) {
    this.context = context;
    this.word = word;
  }

  String name() {
    return word.name();
  }

  /** Throws if it would be refused. It changes nothing. */
  void check() {
    requireAboveAllSeen(context.ask(word));
  }

  /** Returns once the catalog has a leader, to which the rest is left. */
  void goOnWithoutLostVoters() {
    Deadline deadline = context.newDeadline();
    for (Reply.Resumed answer = context.ask(word);
        answer.givesUpVoters();
        answer = context.ask(word.withToken(answer.token()))) {
      if (deadline.passed()) {
        throw PermacodeException.unavailable("The catalog keeps changing. Try again.");
      }
    }
  }

  Version run() {
    Deadline deadline = context.newDeadline();
    Reply.Resumed answer = Reply.Resumed.askAgainWith(0);
    try {
      while (answer.version().isEmpty()) {
        if (deadline.passed()) {
          throw PermacodeException.unavailable("The catalog keeps changing. Try again.");
        }
        requireAboveAllSeen(answer);
        mayHaveResumed |= answer.token() != 0;
        mayHaveGivenUpVoters |= answer.givesUpVoters();
        answer = context.ask(word.withToken(answer.token()));
      }
      return answer.version().get();
    } catch (PermacodeException e) {
      if (mayHaveGivenUpVoters) {
        throw unsettled(
            "The catalog was told to go on without its missing voters, but the rest is not done.",
            e);
      }
      throw mayHaveResumed
          ? unsettled("It may have been resumed: see 'permacode versions'.", e)
          : e;
    }
  }

  private void requireAboveAllSeen(Reply.Resumed offer) {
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
              .formatted(name(), highest));
    }
  }

  private static PermacodeException unsettled(String done, PermacodeException cause) {
    return new PermacodeException(Kind.OUTCOME_UNKNOWN, done + " " + cause.getMessage(), cause);
  }
}
