package dev.permacode.consensus;

import dev.permacode.core.env.Address;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.net.NettyTransport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Times three voters, each a process of its own on loopback: {@code CatalogBenchmark FOLDER}. With
 * more arguments it is one of those voters, and answers a command on each line of its input.
 */
final class CatalogBenchmark {
  private static final int VOTERS = 3;
  private static final int CALLS = 2_000;

  private final Path folder;
  private final List<String> seeds = new ArrayList<>();
  private final Map<Integer, Process> running = new TreeMap<>();

  private CatalogBenchmark(Path folder) throws IOException {
    this.folder = folder;
    while (seeds.size() < VOTERS) {
      try (ServerSocket free = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
        seeds.add("127.0.0.1:" + free.getLocalPort());
      }
    }
  }

  public static void main(String[] arguments) throws Exception {
    if (arguments.length > 1) {
      serve(Path.of(arguments[0]), Address.parse(arguments[1]), Address.parseList(arguments[2]));
      return;
    }
    CatalogBenchmark benchmark = new CatalogBenchmark(Path.of(arguments[0]));
    try {
      benchmark.run();
    } finally {
      benchmark.running.values().forEach(Process::destroyForcibly);
    }
  }

  private void run() throws Exception {
    for (String kind : List.of("first start", "cold restart", "cold restart")) {
      for (int voter : List.copyOf(running.keySet())) {
        kill(voter);
      }
      long start = System.nanoTime();
      for (int voter = 0; voter < VOTERS; voter++) {
        start(voter);
      }
      int leader = leader();
      System.out.println(kind + ": " + (System.nanoTime() - start) / 1_000_000 + " ms");
      System.out.println(ask(leader, "time"));
    }
    List<Long> failovers = new ArrayList<>();
    while (failovers.size() < 15) {
      int leader = leader();
      long start = System.nanoTime();
      kill(leader);
      leader();
      failovers.add((System.nanoTime() - start) / 1_000_000);
      start(leader);
      while (!ask(leader, "rejoined").equals("true")) {
        Thread.sleep(10);
      }
    }
    System.out.println("failovers, ms: " + failovers.stream().sorted().toList());

    String before = ask(leader(), "term");
    long end = System.nanoTime() + TimeUnit.SECONDS.toNanos(20);
    for (int spinner = 0; spinner < 2 * Runtime.getRuntime().availableProcessors(); spinner++) {
      Thread.ofPlatform()
          .start(
              () -> {
                while (System.nanoTime() < end) {
                  Thread.onSpinWait();
                }
              });
    }
    System.out.println("with two busy threads for each core: " + ask(leader(), "time"));
    TimeUnit.NANOSECONDS.sleep(end - System.nanoTime());
    System.out.println("term before: " + before + ", after: " + ask(leader(), "term"));
  }

  private void start(int voter) throws IOException {
    running.put(
        voter,
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                System.getProperty("java.class.path"),
                CatalogBenchmark.class.getName(),
                folder.resolve("voter-" + voter).toString(),
                seeds.get(voter),
                String.join(",", seeds))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start());
  }

  private void kill(int voter) throws InterruptedException {
    running.remove(voter).destroyForcibly().waitFor();
  }

  private int leader() throws IOException, InterruptedException {
    while (true) {
      for (int voter : running.keySet()) {
        if (!ask(voter, "term").equals("0")) {
          return voter;
        }
      }
      Thread.sleep(5);
    }
  }

  private String ask(int voter, String command) throws IOException {
    Process process = running.get(voter);
    process.outputWriter().append(command).append('\n').flush();
    return process.inputReader().readLine();
  }

  private static void foundIfNew(Consensus log) {
    while (log.leader().isEmpty()) {
      log.found(() -> true).exceptionally(_ -> false).join();
      new SystemScheduler().sleep(Duration.ofMillis(25));
    }
  }

  private static void serve(Path folder, Address self, List<Address> seeds) throws IOException {
    try (NettyTransport transport = new NettyTransport(2);
        RaftConsensus log =
            RaftConsensus.start(
                Setup.of(self, seeds, true, Runtime.getRuntime().maxMemory()),
                new SystemScheduler(),
                transport,
                new LocalDisk(Files.createDirectories(folder)),
                (_, _) -> Optional.empty(),
                new Counter())) {
      transport.listen(self, log);
      Thread.ofVirtual().start(() -> foundIfNew(log));
      for (String command; (command = IO.readln()) != null; ) {
        IO.println(
            switch (command) {
              case "term" -> log.leadingTerm();
              case "rejoined" -> log.rejoined();
              default ->
                  time("4 KB commit", CALLS, () -> log.submit(new byte[4096]))
                      + time("; barrier", CALLS, log::barrier)
                      + time("; 2 MB commit", 20, () -> log.submit(new byte[2 << 20]))
                      + "; "
                      + Thread.getAllStackTraces().size()
                      + " threads";
            });
      }
    }
  }

  private static String time(String name, int calls, Supplier<CompletableFuture<?>> call) {
    double[] millis = new double[calls];
    for (int index = 0; index < calls; index++) {
      long start = System.nanoTime();
      call.get().join();
      millis[index] = (System.nanoTime() - start) / 1e6;
    }
    Arrays.sort(millis);
    return "%s: median %.2f ms, worst %.1f ms"
        .formatted(name, millis[calls / 2], millis[calls - 1]);
  }
}
