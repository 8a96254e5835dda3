package dev.permacode.client;

import dev.permacode.core.security.Credential;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How a client behaves.
 *
 * @param timeout the longest that any call waits without progress
 * @param memoryBytes the heap that each load or bulk encoder may use before it spills
 * @param spillFolder where it spills, in files that have no name and so can't be left behind
 * @param credential with one, every connection uses TLS or fails; without, none does
 * @param cores how many cores one call may keep busy
 * @param stateFolder where it remembers the newest version that it has seen, for later programs
 */
public record ClientOptions(
    Duration timeout,
    long memoryBytes,
    Path spillFolder,
    @Nullable Credential credential,
    int cores,
    @Nullable Path stateFolder) {
  public static ClientOptions defaults() {
    return new ClientOptions(
        Duration.ofSeconds(60),
        Runtime.getRuntime().maxMemory() / 2,
        Path.of(System.getProperty("java.io.tmpdir")),
        null,
        Runtime.getRuntime().availableProcessors(),
        null);
  }

  public ClientOptions withTimeout(Duration value) {
    return new ClientOptions(value, memoryBytes, spillFolder, credential, cores, stateFolder);
  }

  public ClientOptions withMemoryBytes(long value) {
    return new ClientOptions(timeout, value, spillFolder, credential, cores, stateFolder);
  }

  public ClientOptions withSpillFolder(Path value) {
    return new ClientOptions(timeout, memoryBytes, value, credential, cores, stateFolder);
  }

  public ClientOptions withCredential(@Nullable Credential value) {
    return new ClientOptions(timeout, memoryBytes, spillFolder, value, cores, stateFolder);
  }

  public ClientOptions withStateFolder(@Nullable Path value) {
    return new ClientOptions(timeout, memoryBytes, spillFolder, credential, cores, value);
  }

  public ClientOptions withCores(int value) {
    return new ClientOptions(timeout, memoryBytes, spillFolder, credential, value, stateFolder);
  }
}
