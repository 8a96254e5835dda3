package dev.permacode.client;

import dev.permacode.client.routing.ClientContext;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.protocol.CatalogClient;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Reply;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/**
 * Tells nodes that have no leader what only an operator can know. Each first answers with a token,
 * and heeds the word only once it carries that. So a copy that arrives late does nothing.
 */
final class OperatorsWord {
  /** Time for every waiting voter to be asked. */
  private static final Duration TO_SETTLE = Duration.ofSeconds(6);

  private final ClientContext context;
  private final Function<long[], CatalogRequest<Reply.Heeded>> word;
  private final Deadline deadline;
  private long[] tokens = {};

  OperatorsWord(ClientContext context, Function<long[], CatalogRequest<Reply.Heeded>> word) {
    this.context = context;
    this.word = word;
    this.deadline = context.newDeadline();
  }

  /** Returns a leader's answer, or an objection. */
  Reply.Heeded giveUntilAnswered() {
    Reply.Heeded answer;
    do {
      answer = give(context.catalog(), deadline.left());
    } while (answer.token() != 0 && answer.objection().isEmpty());
    return answer;
  }

  /**
   * Returns once every node without a leader has had time to take it. It throws if none answers.
   */
  void giveToAllThatWait() {
    Reply.Heeded answer = give(context.catalog(), deadline.left());
    try {
      while (answer.token() != 0) {
        answer = give(context.catalog(), Collections.min(List.of(TO_SETTLE, deadline.left())));
      }
    } catch (PermacodeException allHaveIt) {
      allHaveIt.rethrowUnless(PermacodeException.Kind.UNAVAILABLE);
    }
  }

  private Reply.Heeded give(CatalogClient catalog, Duration timeout) {
    Reply.Heeded answer = catalog.call(word.apply(tokens), timeout);
    tokens = Arrays.copyOf(tokens, tokens.length + 1);
    tokens[tokens.length - 1] = answer.token();
    return answer;
  }
}
