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
  private record Range(int first, int end, int block) {}

  /** From its end up {@code cluster start} picks ports, and could take a stopped node's. */
  private static final Range SMALL_BLOCKS = new Range(2_000, 10_000, 20);

  /** Above the ports that Linux picks, and below those of the stored clusters. */
  private static final Range LARGE_BLOCKS = new Range(61_000, 64_000, 50);

  private static final int TRIES = 1_000;
  private static final List<Ports> RESERVED = new ArrayList<>();

  private final int first;
  private final int last;
  private final ServerSocket claim;
  private int used;

  private Ports(int first, int block) throws IOException {
    this.first = first;
    last = first + block - 1;
    claim = listen(last);
    try {
      for (int port = first; port < last; port++) {
        listen(port).close();
      }
    } catch (IOException taken) {
      claim.close();
      throw taken;
    }
  }

  public static Ports claim() {
    return claim(SMALL_BLOCKS);
  }

  public static Ports claimMany() {
    return claim(LARGE_BLOCKS);
  }

  private static Ports claim(Range range) {
    for (int tries = 1; ; tries++) {
      try {
        return new Ports(
            range.block
                * ThreadLocalRandom.current()
                    .nextInt(range.first / range.block, range.end / range.block),
            range.block);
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
    if (first + used == last) {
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
