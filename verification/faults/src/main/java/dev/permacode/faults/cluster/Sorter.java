package dev.permacode.faults.cluster;

import dev.permacode.faults.clients.Waits;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Passes one connection's messages on one by one, except those that are to be late. */
final class Sorter {
  private final LateMessages late;
  private final int sender;
  private final InetSocketAddress receiver;
  private final Map<Long, String> kindsOfOpenCalls = new ConcurrentHashMap<>();

  /** One end of the connection. What is written to it is never mixed with another write. */
  interface End {
    void write(byte[] bytes) throws IOException;
  }

  Sorter(LateMessages late, int sender, InetSocketAddress receiver) {
    this.late = late;
    this.sender = sender;
    this.receiver = receiver;
  }

  /** Passes on a side's first bytes, and returns them. */
  static byte[] greet(Socket from, End onward) throws IOException {
    byte[] preamble = from.getInputStream().readNBytes(Frame.PREAMBLE_BYTES);
    onward.write(preamble);
    return preamble;
  }

  /** Runs one direction, after both sides' preambles, until the connection ends. */
  void pump(Socket from, byte[] preamble, End onward, End back) throws IOException {
    DataInputStream in = new DataInputStream(new BufferedInputStream(from.getInputStream()));
    while (true) {
      Frame frame = Frame.read(in);
      if (frame.kind() == Frame.REQUEST) {
        String kind = LateMessages.kindOf(frame.body());
        if (late.holds(new LateMessages.Request(kind, sender, receiver, preamble, frame))) {
          sendLater(0, frame.failure("the network has delayed the request."), back);
          continue;
        }
        kindsOfOpenCalls.put(frame.callId(), kind);
      }
      String answered =
          frame.kind() == Frame.REPLY ? kindsOfOpenCalls.remove(frame.callId()) : null;
      int delayMillis = answered == null ? 0 : late.replyDelayMillis(answered);
      if (delayMillis > 0) {
        sendLater(delayMillis, frame, onward);
      } else {
        onward.write(frame.bytes());
      }
    }
  }

  private void sendLater(int millis, Frame frame, End to) {
    Thread.startVirtualThread(
        () -> {
          try {
            Waits.sleep(millis);
            to.write(frame.bytes());
          } catch (IOException connectionHasEnded) {
            // Then this one is simply lost.
          }
        });
  }
}
