package dev.permacode.testkit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** A block of ports, claimed from all other tests by listening on its last. */
public final class Ports implements AutoCloseable {
  private static final int BLOCK = 20;
  private static final int FIRST = 2_000;

  /** From here up {@code cluster start} picks ports, and could take a stopped node's. */
  private static final int END = 10_000;

  private static final int TRIES = 1_000;
  private static final List<Ports> RESERVED = new ArrayList<>();

  private final int first;
  private final ServerSocket claim;
  private int used;

  private Ports(int first) throws IOException {
    this.first = first;
    claim = listen(first + BLOCK - 1);
    try {
      for (int port = first; port < first + BLOCK - 1; port++) {
        listen(port).close();
      }
    } catch (IOException taken) {
      claim.close();
      throw taken;
    }
  }

  public static Ports claim() {
    for (int tries = 1; ; tries++) {
      try {
        return new Ports(BLOCK * ThreadLocalRandom.current().nextInt(FIRST / BLOCK, END / BLOCK));
      } catch (IOException taken) {
        if (tries == TRIES) {
          throw new UncheckedIOException("No block of ports is free.", taken);
        }
      }
    }
  }

  /** The first port of a block that stays claimed until this process ends. */
  public static synchronized int reserve() {
    Ports ports = claim();
    RESERVED.add(ports);
    return ports.first;
  }

  public int next() {
    if (used == BLOCK - 1) {
      throw new IllegalStateException("Every port of the block has been used.");
    }
    return first + used++;
  }

  @Override
  public void close() {
    try {
      claim.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ServerSocket listen(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}
