package dev.permacode.client.read;

import java.util.concurrent.atomic.AtomicLong;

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
}
