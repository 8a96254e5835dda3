package dev.permacode.client.read;

import dev.permacode.core.strings.Strings;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** The bytes that one answer may still take, shared by the threads that make it. */
final class AnswerLimit {
  static final class Exceeded extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  private final AtomicLong left;

  AnswerLimit(long bytes) {
    left = new AtomicLong(bytes);
  }

  void check(long bytes) {
    if (bytes > left.get()) {
      throw new Exceeded();
    }
  }

  void spend(long bytes) {
    if (left.addAndGet(-bytes) < 0) {
      throw new Exceeded();
    }
  }

  /** Nothing if the answer exceeds the limit. */
  static Optional<Strings> within(long maxBytes, Function<AnswerLimit, Strings> answer) {
    try {
      return Optional.of(answer.apply(new AnswerLimit(maxBytes)));
    } catch (Exceeded e) {
      return Optional.empty();
    }
  }
}
