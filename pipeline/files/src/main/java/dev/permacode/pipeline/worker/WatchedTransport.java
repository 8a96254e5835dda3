package dev.permacode.pipeline.worker;

import dev.permacode.core.env.Address;
import dev.permacode.core.env.Transport;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Envelope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Pattern;

/** A job's way to the cluster, which also tells whether anything still moves on its worker. */
final class WatchedTransport implements Transport {
  private static final Pattern BYTES = Pattern.compile("[rw]char: (\\d+)");
  private static final int LONGEST_HEARTBEAT_BYTES = 4096;

  private final Transport transport;
  private final FileWaits files;
  private final LongAdder calls = new LongAdder();
  private final Map<Long, Long> workByRun = new ConcurrentHashMap<>();
  private long megabytes;

  WatchedTransport(Transport transport, FileWaits files) {
    this.files = files;
    this.transport = transport;
  }

  /**
   * It stands still while the job asks nothing of the cluster, and the process moves no megabyte.
   * The kernel's count covers every phase's files and stores. Waits for the cluster end by
   * themselves. While the job waits for a disk that doesn't answer, the megabytes are other jobs'.
   */
  synchronized long count() {
    if (!files.haveStoodStill()) {
      megabytes = megabytesOfProcess();
    }
    return calls.sum() + megabytes;
  }

  private static long megabytesOfProcess() {
    try {
      String counts = Files.readString(Path.of("/proc/self/io"));
      long bytes =
          BYTES.matcher(counts).results().mapToLong(it -> Long.parseLong(it.group(1))).sum();
      return bytes >> 20;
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
    if (!isIdleHeartbeat(parts)) {
      calls.increment();
    }
    return transport.call(to, parts);
  }

  /** A load sends them whether or not its reading gets anywhere. */
  private boolean isIdleHeartbeat(List<byte[]> parts) {
    byte[] message = parts.getFirst();
    return parts.size() == 1
        && message.length <= LONGEST_HEARTBEAT_BYTES
        && message[0] == Envelope.SERVICE
        && Envelope.decode(message).request() instanceof CatalogRequest.Report report
        && report.phase() == CatalogRequest.Phase.READING
        && Objects.equals(workByRun.put(report.writer().run(), report.work()), report.work());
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
