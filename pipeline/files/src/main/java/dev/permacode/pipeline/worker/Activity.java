package dev.permacode.pipeline.worker;

import dev.permacode.core.env.Address;
import dev.permacode.core.env.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Pattern;

/** A job's way to the cluster, which also tells whether anything still moves on its worker. */
final class Activity implements Transport {
  private static final Pattern BYTES = Pattern.compile("[rw]char: (\\d+)");

  private final Transport transport;
  private final LongAdder calls = new LongAdder();

  Activity(Transport transport) {
    this.transport = transport;
  }

  /**
   * It stands still while the job asks nothing of the cluster, and the process moves no megabyte.
   * The kernel's count covers every phase's files and stores. Waits for the cluster end by
   * themselves.
   */
  long count() {
    try {
      String counts = Files.readString(Path.of("/proc/self/io"));
      long bytes =
          BYTES.matcher(counts).results().mapToLong(it -> Long.parseLong(it.group(1))).sum();
      return calls.sum() + (bytes >> 20);
    } catch (IOException soNothingShowsAStall) {
      return System.nanoTime();
    }
  }

  @Override
  public CompletableFuture<byte[]> call(Address to, byte[] request) {
    calls.increment();
    return transport.call(to, request);
  }

  @Override
  public CompletableFuture<byte[]> call(Address to, List<byte[]> parts) {
    calls.increment();
    return transport.call(to, parts);
  }

  @Override
  public boolean keepsConnections() {
    return transport.keepsConnections();
  }

  @Override
  public boolean prepare(Address to) {
    return transport.prepare(to);
  }
}
