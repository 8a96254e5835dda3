package dev.permacode.testkit;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Blocks of ports. A process claims one from all other tests by listening on its last port. */
final class Ports {
  private static final int BLOCK = 20;
  private static final int FIRST = 2_000;

  /** From here up {@code cluster start} picks ports, and could take a stopped node's. */
  private static final int END = 10_000;

  private static final int TRIES = 1_000;
  private static final List<ServerSocket> CLAIMS = new ArrayList<>();

  private Ports() {}

  static synchronized int reserve() {
    return ThreadLocalRandom.current()
        .ints(TRIES, FIRST / BLOCK, END / BLOCK)
        .map(block -> block * BLOCK)
        .filter(Ports::claim)
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("No block of ports is free."));
  }

  private static boolean claim(int first) {
    try {
      CLAIMS.add(listen(first + BLOCK - 1));
      for (int port = first; port < first + BLOCK - 1; port++) {
        listen(port).close();
      }
      return true;
    } catch (IOException taken) {
      return false;
    }
  }

  private static ServerSocket listen(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}
