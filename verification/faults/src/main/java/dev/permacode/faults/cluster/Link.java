package dev.permacode.faults.cluster;

import dev.permacode.faults.clients.Waits;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** A proxy for the connections that one party makes to one node. */
final class Link implements Closeable {
  /** How bytes fare from one party to another, whichever of them made the connection. */
  static final class Flow {
    /** Bytes wait, and arrive late if their connection is still open: TCP over a dead route. */
    volatile boolean cut;

    volatile int delayMillis;
    volatile int lostPercent;
  }

  /** Linux's shortest wait before it sends a packet again. */
  private static final int RESEND_MILLIS = 200;

  private final ServerSocket entrance = new ServerSocket();
  private final InetSocketAddress exit;
  private final Flow there;
  private final Flow back;
  private final Optional<Supplier<Sorter>> sorters;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();

  private volatile boolean leadsNowhere;

  /** With sorters, connections are passed on message by message, and otherwise as bytes. */
  Link(
      InetSocketAddress address,
      InetSocketAddress exit,
      Flow there,
      Flow back,
      Optional<Supplier<Sorter>> sorters)
      throws IOException {
    this.sorters = sorters;
    this.exit = exit;
    this.there = there;
    this.back = back;
    entrance.bind(address);
    Thread.startVirtualThread(this::accept);
  }

  private void accept() {
    try {
      while (true) {
        Socket caller = entrance.accept();
        Thread.startVirtualThread(() -> serve(caller));
      }
    } catch (IOException closed) {
      // The trial is over.
    }
  }

  private void serve(Socket caller) {
    Socket callee = new Socket();
    sockets.add(caller);
    sockets.add(callee);
    try {
      awaitRoute(there);
      callee.connect(exit);
      Sorter.End toCallee = end(callee, there);
      Sorter.End toCaller = end(caller, back);
      if (sorters.isEmpty()) {
        start(callee, caller, back, () -> copy(callee, toCaller));
        start(caller, callee, there, () -> copy(caller, toCallee));
      } else {
        Sorter sorter = sorters.get().get();
        byte[] preamble = Sorter.greet(caller, toCallee);
        Sorter.greet(callee, toCaller);
        start(callee, caller, back, () -> sorter.pump(callee, preamble, toCaller, toCallee));
        start(caller, callee, there, () -> sorter.pump(caller, preamble, toCallee, toCaller));
      }
    } catch (IOException nodeIsDown) {
      awaitRoute(back);
      drop(caller);
      drop(callee);
    }
  }

  private Sorter.End end(Socket socket, Flow flow) throws IOException {
    socket.setTcpNoDelay(true);
    return bytes -> {
      boolean isLost = ThreadLocalRandom.current().nextInt(100) < flow.lostPercent;
      int delayMillis = flow.delayMillis + (isLost ? RESEND_MILLIS : 0);
      if (delayMillis > 0) {
        Waits.sleep(delayMillis);
      }
      awaitRoute(flow);
      synchronized (socket) {
        socket.getOutputStream().write(bytes);
      }
    };
  }

  private static void copy(Socket from, Sorter.End to) throws IOException {
    byte[] buffer = new byte[32 << 10];
    InputStream in = from.getInputStream();
    for (int count; (count = in.read(buffer)) > 0; ) {
      to.write(Arrays.copyOf(buffer, count));
    }
  }

  private interface Pump {
    void run() throws IOException;
  }

  private void start(Socket from, Socket to, Flow flow, Pump pump) {
    Thread.startVirtualThread(
        () -> {
          try {
            pump.run();
          } catch (IOException ended) {
            // The other side learns of it below.
          }
          awaitRoute(flow);
          drop(from);
          drop(to);
        });
  }

  private void awaitRoute(Flow flow) {
    while ((flow.cut || leadsNowhere) && !entrance.isClosed()) {
      Waits.sleep(20);
    }
  }

  /** From now on, callers hear nothing, as at an address that no machine has. */
  void strand() {
    leadsNowhere = true;
  }

  /** Ends every connection, with whatever it has not delivered. */
  void reset() {
    sockets.forEach(this::drop);
  }

  private void drop(Socket socket) {
    sockets.remove(socket);
    try {
      socket.close();
    } catch (IOException alreadyBroken) {
      // Which is what was wanted.
    }
  }

  @Override
  public void close() throws IOException {
    entrance.close();
    reset();
  }
}
