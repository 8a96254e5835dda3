package dev.permacode.faults.cluster;

import dev.permacode.faults.clients.Waits;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A proxy for the connections that one party makes to one node. */
final class Link implements Closeable {
  /** How bytes fare from one party to another, whichever of them made the connection. */
  static final class Flow {
    /** Bytes wait, and arrive late if their connection is still open: TCP over a dead route. */
    volatile boolean cut;

    volatile int delayMillis;
  }

  private final ServerSocket entrance = new ServerSocket();
  private final InetSocketAddress exit;
  private final Flow there;
  private final Flow back;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();

  Link(InetSocketAddress address, InetSocketAddress exit, Flow there, Flow back)
      throws IOException {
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
      Thread.startVirtualThread(() -> pump(callee, caller, back));
      pump(caller, callee, there);
    } catch (IOException nodeIsDown) {
      awaitRoute(back);
      drop(caller);
      drop(callee);
    }
  }

  private void pump(Socket from, Socket to, Flow flow) {
    byte[] buffer = new byte[32 << 10];
    try {
      to.setTcpNoDelay(true);
      InputStream in = from.getInputStream();
      for (int count; (count = in.read(buffer)) > 0; ) {
        int delayMillis = flow.delayMillis;
        if (delayMillis > 0) {
          Waits.sleep(delayMillis);
        }
        awaitRoute(flow);
        to.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException ended) {
      // The other side learns of it below.
    }
    awaitRoute(flow);
    drop(from);
    drop(to);
  }

  private void awaitRoute(Flow flow) {
    while (flow.cut && !entrance.isClosed()) {
      Waits.sleep(20);
    }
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
