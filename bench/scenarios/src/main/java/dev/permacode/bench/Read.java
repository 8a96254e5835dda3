package dev.permacode.bench;

import dev.permacode.bench.check.ShareCheck;
import dev.permacode.bench.data.Rows;
import dev.permacode.bench.lab.Meter;
import dev.permacode.bench.scenario.PinnedReader;
import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.env.Address;
import dev.permacode.core.security.Credential;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** One machine's analysts. They ask for its own ids of the base, whose codes it has checked. */
@Command(
    name = "read",
    description = "Make one share's pinned reads at a steady rate, and print lines for tally.")
final class Read implements Callable<Integer> {
  private static final int THREADS = 16;

  @Parameters(description = "The dictionary.")
  private String name = "";

  @Option(names = "--cluster", required = true, description = "Some of the cluster's nodes.")
  private String cluster = "";

  @Option(names = "--credential", description = "For a cluster with TLS.")
  private @Nullable Path credential;

  @Option(names = "--ledger", required = true, description = "As given to check for hour 0.")
  private Path ledger = Path.of("");

  @Option(names = "--rate", description = "Calls a second from this share. Default: 8.")
  private double rate = 8;

  @Option(names = "--seconds", description = "Default: 60.")
  private double seconds = 60;

  @Option(names = "--warm-up", description = "Seconds of untimed calls first. Default: 20.")
  private double warmUp = 20;

  @Mixin private HourOptions options = new HourOptions();
  @Spec private CommandSpec spec = CommandSpec.create();

  @Override
  public Integer call() throws IOException {
    ShareCheck base =
        new ShareCheck(options.traffic(), options.baseSize(), 0, 0, options.share, ledger);
    Rows rows = options.traffic().distinct(0, options.baseSize());
    int file = options.share.part();
    ClientOptions client =
        ClientOptions.defaults()
            .withCredential(credential == null ? null : Credential.read(credential));
    try (Permacode permacode = Permacode.connect(Address.parseList(cluster), client)) {
      Snapshot snapshot = permacode.dictionary(name).latest();
      AtomicLong tickets = new AtomicLong();
      // Shares that start together must not all call in the same instant.
      long begin = System.nanoTime() + (long) (1e9 / rate * file / options.share.parts());
      Parallel.allAtOnce(
          THREADS,
          thread -> {
            long first = rows.id(file, 0);
            long limit = first + rows.count(file);
            read(
                new PinnedReader(snapshot, options.traffic(), first, limit, base::ourCode, thread),
                begin,
                tickets);
          });
    }
    return 0;
  }

  /** Encodes and decodes by turns, and times each call from when it was due. */
  private void read(PinnedReader reader, long beginNanos, AtomicLong tickets) {
    PrintWriter out = spec.commandLine().getOut();
    for (long ticket; (ticket = tickets.getAndIncrement()) < (warmUp + seconds) * rate; ) {
      long due = beginNanos + (long) ((double) ticket * 1e9 / rate);
      Runnable call = reader.prepare(ticket % 2 == 0);
      Meter.pause(Duration.ofNanos(due - System.nanoTime()));
      call.run();
      long micros = (System.nanoTime() - due) / 1000;
      if (ticket >= warmUp * rate) {
        out.printf("read due %s took %s us%n", System.currentTimeMillis() - micros / 1000, micros);
      }
    }
  }
}
