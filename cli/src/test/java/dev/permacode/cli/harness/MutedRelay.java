package dev.permacode.cli.harness;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.permacode.core.env.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** Leads to a node, and drops its answers from the first request on that has some word in it. */
public final class MutedRelay implements AutoCloseable {
  private final ServerSocket server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
  private final Address node;
  private final String word;
  private volatile boolean isMuted;

  public MutedRelay(Address node, String word) throws IOException {
    this.node = node;
    this.word = word;
    Thread.startVirtualThread(this::accept);
  }

  public String address() {
    return "127.0.0.1:" + server.getLocalPort();
  }

  private void accept() {
    try {
      while (true) {
        Socket client = server.accept();
        Socket onward = new Socket(node.host(), node.port());
        Thread.startVirtualThread(() -> pass(client, onward, true));
        Thread.startVirtualThread(() -> pass(onward, client, false));
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void pass(Socket from, Socket to, boolean areRequests) {
    byte[] bytes = new byte[1 << 16];
    StringBuilder heard = new StringBuilder();
    try (from;
        to) {
      for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
        if (areRequests
            && heard.append(new String(bytes, 0, count, ISO_8859_1)).indexOf(word) >= 0) {
          isMuted = true;
        }
        if (areRequests || !isMuted) {
          to.getOutputStream().write(bytes, 0, count);
        }
      }
    } catch (IOException hungUp) {
      // Both ends are closed, as they would be with no relay.
    }
  }

  @Override
  public void close() throws IOException {
    server.close();
  }
}
