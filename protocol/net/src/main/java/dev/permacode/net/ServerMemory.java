package dev.permacode.net;

import dev.permacode.core.env.Transport;

/** What a port's connections share, so that each call counts until its reply has left. */
final class ServerMemory {
  /** Permacode's own requests have half of this at most. */
  private static final int LEAST_REQUEST_LIMIT_BYTES = 16 << 20;

  /** A small node must still have room for what loads ask of it. */
  private static final int LEAST_OTHER_REPLY_BYTES = 24 << 20;

  final int maxRequestBytes;
  final RequestBudget requests;

  /** For replies that wait for room before they are made. */
  final ReplyBudget reservedReplies;

  final ReplyBudget otherReplies;
  final ParkedReplies parked = new ParkedReplies();

  ServerMemory(long budgetBytes) {
    maxRequestBytes =
        (int)
            Math.min(
                Transport.MAX_MESSAGE_BYTES, Math.max(LEAST_REQUEST_LIMIT_BYTES, 2 * budgetBytes));
    requests = new RequestBudget(budgetBytes);
    reservedReplies = new ReplyBudget(2 * budgetBytes);
    otherReplies = new ReplyBudget(Math.max(LEAST_OTHER_REPLY_BYTES, 4 * budgetBytes));
  }
}
