package dev.permacode.core.protocol;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells whether a request that has failed may still have changed something. A refusal speaks only
 * for its own try, so it is final only if every earlier try was refused too. For one thread at a
 * time.
 */
final class ChangeInDoubt {
  private final boolean isChange;

  /** In the order of their sending. */
  private final List<Call<?>> unanswered = new ArrayList<>();

  private boolean wasBegun;
  private boolean followsAnUnansweredTry;

  ChangeInDoubt(boolean isChange) {
    this.isChange = isChange;
  }

  void noteSent(Call<?> call) {
    if (isChange) {
      unanswered.add(call);
    }
  }

  void noteNotLetIn(Call<?> call) {
    unanswered.remove(call);
  }

  void noteReply(Call<?> call, Reply reply) {
    followsAnUnansweredTry = unanswered.indexOf(call) > 0;
    unanswered.remove(call);
    wasBegun |=
        reply instanceof Reply.Failure failure
            && (failure.isAfterChange() || (isChange && failure.kind() == Kind.INTERNAL));
  }

  /** What the caller is told in place of the request's last failure. */
  PermacodeException about(PermacodeException failure) {
    boolean isInDoubt =
        wasBegun || followsAnUnansweredTry || (isChange && failure.kind() == Kind.UNAVAILABLE);
    return isInDoubt && failure.kind() != Kind.OUTCOME_UNKNOWN
        ? new PermacodeException(
            Kind.OUTCOME_UNKNOWN,
            "The change may have taken effect, or may yet. Run it again to settle that. "
                + failure.getMessage(),
            failure)
        : failure;
  }
}
