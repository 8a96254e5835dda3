package dev.permacode.cli.commands;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.cli.support.Invocation;
import dev.permacode.client.ClientOptions;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.load.Rehearsal;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.wire.Codec;
import dev.permacode.formats.Formats;
import dev.permacode.net.NettyTransport;
import dev.permacode.pipeline.manifest.OutputFolder;
import dev.permacode.pipeline.support.Json;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Sets up slow libraries on spare cores, while the command line is still being read. */
final class Preload {
  /** With fewer, nothing is spare for work that might never be needed. */
  private static final int MANY_CORES = 4;

  private static final CompletableFuture<?> NETWORK = inBackground(NettyTransport::preload);

  private static CompletableFuture<?> tls = CompletableFuture.completedFuture(null);

  private static volatile boolean isWorker;

  private Preload() {}

  /** Once for all of its commands. */
  static void inWorker() {
    start("worker");
    awaitNetwork();
    isWorker = true;
  }

  static void start(String... args) {
    if (isWorker) {
      return;
    }
    if (!Invocation.current().variable(ConnectionOptions.CREDENTIAL_VARIABLE).isEmpty()
        || Stream.of(args).anyMatch(word -> word.startsWith("--credential"))) {
      tls = NETWORK.thenCompose(_ -> inBackground(NettyTransport::preloadTls));
    }
    List<Runnable> tasks = new ArrayList<>(List.of(Preload::reports));
    if (Runtime.getRuntime().availableProcessors() >= MANY_CORES) {
      tasks.add(Preload::annotations);
      tasks.add(Formats::preload);
      tasks.add(Preload::messages);
      // The launcher says so when the input is small.
      if (args[0].matches("load|encode|worker") && !Boolean.getBoolean("permacode.short")) {
        tasks.add(Preload::loops);
      }
    }
    for (Runnable task : tasks) {
      var _ = inBackground(task);
    }
  }

  /** The JVM generates a class for each kind of annotation, and no cache holds those. */
  private static void annotations() {
    for (Field option : FileCommand.class.getDeclaredFields()) {
      var _ = option.getAnnotations();
    }
  }

  private static void messages() {
    var _ = LoadOptions.defaults();
    Codec.preload(Envelope.class);
    Codec.preload(Reply.class);
  }

  private static void reports() {
    OutputFolder.preload();
    Json.preload(LoadCommand.Report.class);
    var _ = UUID.nameUUIDFromBytes("%,d %.1f".formatted(1, 1.0).getBytes(UTF_8));
  }

  private static void loops() {
    Rehearsal.run(new SystemScheduler(), new LocalDisk(ClientOptions.defaults().spillFolder()));
  }

  /** Two threads that initialise a library's classes in different orders can deadlock. */
  static void awaitNetwork() {
    NETWORK.join();
    tls.join();
  }

  /** A failure is left for the command to meet, if it needs that library. */
  private static CompletableFuture<?> inBackground(Runnable task) {
    return CompletableFuture.runAsync(task, Thread.ofPlatform().name("preload").daemon()::start);
  }
}
