package dev.permacode.server;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.env.Transport;
import dev.permacode.server.witness.WitnessInMemory;
import dev.permacode.storage.DirectDisk;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A cluster of one node, reached by method calls. */
final class SoloNode implements Transport, AutoCloseable {
  static final Address ADDRESS = new Address("solo", 1);

  volatile Consumer<byte[]> listener = _ -> {};
  private final Scheduler scheduler;
  private final Path folder;
  private final Node node;

  SoloNode(Path folder, long memoryBytes) {
    this(folder, memoryBytes, new DirectDisk(folder, 256 << 20), new SystemScheduler());
  }

  SoloNode(Path folder, long memoryBytes, Disk disk, Scheduler scheduler) {
    this.scheduler = scheduler;
    this.folder = folder;
    NodeOptions options =
        NodeOptions.defaults(ADDRESS, List.of(ADDRESS)).withMemoryBytes(memoryBytes);
    this.node =
        new Node(
            options,
            scheduler,
            this,
            disk,
            new WitnessInMemory().open(),
            machine -> new SoloConsensus(ADDRESS, machine));
    node.start();
  }

  Permacode client(ClientOptions options) {
    return Permacode.over(scheduler, this, new LocalDisk(folder), List.of(ADDRESS), options);
  }

  @Override
  public CompletableFuture<byte[]> call(Address to, byte[] request) {
    listener.accept(request);
    return node.handle(request);
  }

  @Override
  public void close() {
    node.close();
  }
}
