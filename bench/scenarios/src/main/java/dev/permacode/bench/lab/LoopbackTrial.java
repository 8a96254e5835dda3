package dev.permacode.bench.lab;

import dev.permacode.bench.Parallel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;

/** What plain TCP can carry between the processes of this machine. */
public final class LoopbackTrial {
  private static final int BLOCK_BYTES = 256 << 10;

  private LoopbackTrial() {}

  /** Sends about so many bytes over so many connections at once. */
  public static double bytesASecond(int streams, long bytes) throws IOException {
    long blocks = Math.ceilDiv(bytes, (long) streams * BLOCK_BYTES);
    try (ServerSocketChannel server = ServerSocketChannel.open()) {
      server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), streams);
      long start = System.nanoTime();
      Parallel.allAtOnce(
          2 * streams,
          task -> {
            if (task < streams) {
              receive(server);
            } else {
              send(server, blocks);
            }
          });
      return (double) (streams * blocks * BLOCK_BYTES) / Meter.secondsSince(start);
    }
  }

  private static void receive(ServerSocketChannel server) throws IOException {
    ByteBuffer block = ByteBuffer.allocateDirect(BLOCK_BYTES);
    try (SocketChannel connection = server.accept()) {
      while (connection.read(block) >= 0) {
        block.clear();
      }
    }
  }

  private static void send(ServerSocketChannel server, long blocks) throws IOException {
    ByteBuffer block = ByteBuffer.allocateDirect(BLOCK_BYTES);
    try (SocketChannel connection = SocketChannel.open(server.getLocalAddress())) {
      for (long sent = 0; sent < blocks; sent++) {
        connection.write(block.clear());
      }
    }
  }
}
