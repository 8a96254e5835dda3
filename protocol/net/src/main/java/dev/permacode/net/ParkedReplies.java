package dev.permacode.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Large replies to small requests, kept until their callers claim them on another connection. */
final class ParkedReplies {
  private static final int KEEP_SECONDS = 30;

  private final Map<String, byte[]> replies = new ConcurrentHashMap<>();

  /** Returns the ticket. It is random, so that it means nothing to this node after a restart. */
  @SuppressWarnings("FutureReturnValueIgnored") // The timer holds only the ticket.
  byte[] park(byte[] reply, ScheduledExecutorService timer) {
    String ticket = Long.toHexString(ThreadLocalRandom.current().nextLong());
    replies.put(ticket, reply);
    timer.schedule(() -> replies.remove(ticket) != null, KEEP_SECONDS, TimeUnit.SECONDS);
    return ticket.getBytes(US_ASCII);
  }

  byte @Nullable [] take(byte[] ticket) {
    return replies.remove(new String(ticket, US_ASCII));
  }
}
