package dev.permacode.faults.cluster;

import dev.permacode.core.protocol.Envelope;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Requests that the network holds back, to deliver them rounds later to whoever has the address by
 * then. The sender is told that its call failed, which never means that it won't take effect.
 */
public final class LateMessages {
  /** All messages between voters, whose form is their own affair. */
  public static final String LOG = "log";

  private static final int MOST_ROUNDS_LATE = 5;
  private static final int PATIENCE_MILLIS = 3000;

  /** A request on its way from a party to a node. */
  record Request(String kind, int sender, InetSocketAddress to, byte[] preamble, Frame frame) {}

  /** One that {@code races} waits to arrive together with a new one of its kind. */
  private record Held(Request request, int dueInRound, boolean races) {}

  private final SplittableRandom random = new SplittableRandom(0);
  private final Map<String, Integer> seen = new HashMap<>();
  private final List<Held> held = new ArrayList<>();
  private final Set<String> kindsDelivered = new TreeSet<>();
  private boolean holding;
  private int round;

  static String kindOf(byte[] request) {
    return request[0] == Envelope.SERVICE
        ? Envelope.decode(request).request().getClass().getSimpleName()
        : LOG;
  }

  /** Starts holding messages back. Some of those from earlier rounds become due. */
  public synchronized void beginRound() {
    seen.clear();
    holding = true;
    round++;
  }

  public synchronized void stopHolding() {
    holding = false;
  }

  /** Returns whether it keeps the request. If not, late ones of its kind may race it. */
  synchronized boolean holds(Request request) {
    // The length is all that tells a vote from a heartbeat.
    int size = request.kind().equals(LOG) ? Math.min(request.frame().body().length, 200) / 4 : 0;
    if (isChosen(request.kind() + " " + request.sender() + " " + request.to() + " " + size, 2)) {
      held.add(
          new Held(request, round + random.nextInt(1, MOST_ROUNDS_LATE + 1), random.nextBoolean()));
      return true;
    }
    deliver(
        each ->
            isDue(each)
                && each.request().kind().equals(request.kind())
                && each.request().to().equals(request.to())
                && each.races());
    return false;
  }

  /** A reply is worth nothing once its connection has ended, so it is only seconds late. */
  synchronized int replyDelayMillis(String kind) {
    return isChosen("reply to " + kind, 16) ? random.nextInt(1000, 12_000) : 0;
  }

  /** The first of a sort in each round, and then ever fewer, so that rare ones are never missed. */
  private boolean isChosen(String sort, int ratio) {
    if (!holding) {
      return false;
    }
    int count = seen.merge(sort, 1, Integer::sum);
    while (count % ratio == 0) {
      count /= ratio;
    }
    return count == 1;
  }

  private boolean isDue(Held each) {
    return each.dueInRound() <= round;
  }

  /** Delivers some of what a party has sent. Returns how many that was. */
  public synchronized int deliverSomeFrom(int sender) {
    return deliver(each -> each.request().sender() == sender && random.nextInt(3) == 0);
  }

  public synchronized int deliverThoseDue() {
    return deliver(each -> isDue(each) && !each.races());
  }

  public synchronized int deliverAll() {
    return deliver(_ -> true);
  }

  /** The kinds of which a late one has been answered. */
  public synchronized Set<String> kindsDelivered() {
    return Set.copyOf(kindsDelivered);
  }

  private int deliver(Predicate<Held> chosen) {
    List<Held> leaving = held.stream().filter(chosen).toList();
    held.removeAll(leaving);
    leaving.forEach(each -> Thread.startVirtualThread(() -> send(each.request())));
    return leaving.size();
  }

  private void send(Request request) {
    try (Socket socket = new Socket()) {
      socket.connect(request.to());
      socket.setSoTimeout(PATIENCE_MILLIS);
      socket.setTcpNoDelay(true);
      socket.getOutputStream().write(request.preamble());
      socket.getOutputStream().write(request.frame().bytes());
      DataInputStream in = new DataInputStream(socket.getInputStream());
      in.skipNBytes(Frame.PREAMBLE_BYTES);
      Frame.read(in);
      synchronized (this) {
        kindsDelivered.add(request.kind());
      }
    } catch (IOException nodeIsDown) {
      // Then this one is simply lost.
    }
  }
}
