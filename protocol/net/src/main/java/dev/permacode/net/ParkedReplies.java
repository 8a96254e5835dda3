package dev.permacode.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Large replies to small requests, kept until their callers claim them on another connection. */
final class ParkedReplies {
  private static final int KEEP_SECONDS = 30;

  /** After this long, a reply gives way to others that need its memory. */
  private static final int LEAST_SECONDS = 5;

  /** Whoever takes it releases the share. */
  record Parked(List<byte[]> reply, ReplyBudget.Share share) {}

  private final Map<String, Parked> replies = new ConcurrentHashMap<>();

  /** Returns the ticket. It is random, so that it means nothing to this node after a restart. */
  byte[] park(List<byte[]> reply, ReplyBudget.Share share, ScheduledExecutorService timer) {
    String name = Long.toHexString(ThreadLocalRandom.current().nextLong());
    replies.put(name, new Parked(reply, share));
    expireLater(name, LEAST_SECONDS, timer);
    return name.getBytes(US_ASCII);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The timer holds only the ticket.
  private void expireLater(String name, int ageThen, ScheduledExecutorService timer) {
    timer.schedule(
        () -> {
          Parked parked = replies.get(name);
          if (parked != null && ageThen < KEEP_SECONDS && !parked.share().isInTheWay()) {
            expireLater(name, ageThen + LEAST_SECONDS, timer);
          } else {
            discard(name.getBytes(US_ASCII));
          }
        },
        LEAST_SECONDS,
        TimeUnit.SECONDS);
  }

  @Nullable Parked take(byte[] ticket) {
    return replies.remove(new String(ticket, US_ASCII));
  }

  void discard(byte[] ticket) {
    Parked parked = take(ticket);
    if (parked != null) {
      parked.share().release();
    }
  }
}
