package dev.permacode.cli.local;

import dev.permacode.cli.support.Folders;
import dev.permacode.cli.support.Size;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/** A local cluster in a temporary folder. Closing it leaves no process and no file. */
public final class ScratchCluster implements AutoCloseable {
  /** A node in training writes its recording as it ends, which takes long on one slow core. */
  private static final Duration GRACE = Duration.ofMinutes(2);

  private final Path folder = Files.createTempDirectory("permacode-");
  private final LocalCluster cluster = new LocalCluster(folder);

  public ScratchCluster() throws IOException {}

  /** Has the cluster use TLS, with what {@code credential init} made. Call it before the start. */
  public void useCredentials(Path made) throws IOException {
    Files.createSymbolicLink(folder.resolve(Settings.CREDENTIALS), made);
  }

  /** Returns the cluster's address once loads can commit. */
  public String start(int nodes, Size nodeMemory) throws IOException, InterruptedException {
    boolean tls = Files.exists(folder.resolve(Settings.CREDENTIALS));
    Map<String, String> options =
        Map.of("--witness", Files.createDirectories(folder.resolve("witness")).toString());
    Startup startup = cluster.start(new Wishes(nodes, null, nodeMemory, options, tls));
    startup.awaitReady(LocalCluster.START_TIMEOUT);
    return startup.address();
  }

  public Path folder() {
    return folder;
  }

  public void kill(int node) throws IOException, InterruptedException {
    cluster.kill(node);
  }

  @Override
  public void close() throws IOException {
    // An interrupt is what may have brought us here, and must not cut the cleaning short.
    boolean interrupted = Thread.interrupted();
    try {
      if (cluster.exists()) {
        cluster.stop(GRACE);
      }
      Folders.delete(folder);
    } catch (InterruptedException e) {
      close();
      interrupted = true;
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
