package dev.permacode.cli.stored;

import static dev.permacode.cli.stored.StoredCluster.filesNamed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.Bytes;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What another release wrote, or runs, is refused by name, and left exactly as it is. */
final class NewerFormatTest {
  private static final byte NEWER = 9;

  @TempDir Path folder;

  @BeforeEach
  void copyAStoredCluster() throws IOException {
    StoredCluster.copy(StoredCluster.ofFormat("1").folder(), folder, ".*");
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity", "witness"})
  void aNodesFolder(String name) throws Exception {
    Path file = folder.resolve("cluster/node-0/data/" + name);
    raiseVersion(file);
    Files.writeString(file.resolveSibling("unfinished.tmp"), "It may mean something one day.");
    assertRefused(name, node());
  }

  /** Of the frame at the file's end. */
  static void raiseVersion(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    raiseVersion(bytes, bytes.length);
    Files.write(file, bytes);
  }

  private static void raiseVersion(byte[] bytes, int end) {
    int start = end - 16 - Bytes.getInt(bytes, end - 16);
    Bytes.setInt(bytes, end - 12, NEWER);
    Bytes.setInt(bytes, end - 4, Bytes.checksum(bytes, start, end - 4 - start));
  }

  private static void writeChecked(Path file, byte[] bytes) throws IOException {
    int end = bytes.length - Integer.BYTES;
    ByteBuffer.wrap(bytes).putInt(end, Bytes.checksum(bytes, 0, end));
    Files.write(file, bytes);
  }

  @Test
  void aSnapshotAmongOlderFiles() throws Exception {
    Path file = filesNamed(folder.resolve("cluster/node-0"), "snapshot.*").getFirst();
    byte[] snapshot = Files.readAllBytes(file);
    raiseVersion(
        snapshot, Long.BYTES + Integer.BYTES + ByteBuffer.wrap(snapshot).getInt(Long.BYTES));
    writeChecked(file, snapshot);
    try (Cli.Running node = Cli.in(folder).start(node())) {
      Cli.waitUntil(() -> Files.readString(node.err()).contains("snapshot has format version 9"));
    }
    assertThat(filesNamed(folder.resolve("cluster/node-0"), "snapshot.*").getFirst())
        .hasBinaryContent(
            Arrays.copyOfRange(snapshot, Long.BYTES, snapshot.length - Integer.BYTES));
  }

  @Test
  void aCatalog() throws Exception {
    Path file = folder.resolve("cluster/node-0/catalog/voters");
    byte[] voters = Files.readAllBytes(file);
    voters[Long.BYTES - 1] = '0' + NEWER;
    writeChecked(file, voters);
    assertRefused("The catalog in", node());
  }

  @Test
  void aFirstStartBesideANodeOfTheLastRelease() throws Exception {
    int port = TestCluster.ports();
    Files.writeString(folder.resolve("cluster/node-0/data/unfinished.tmp"), "It may go back.");
    Map<Path, String> before = contents();
    try (ServerSocket seed = new ServerSocket(port + 2, 50, InetAddress.getLoopbackAddress());
        Cli.Running node = Cli.in(folder).start(node(port))) {
      seed.setSoTimeout((int) Duration.ofMinutes(3).toMillis());
      try (Socket call = seed.accept()) {
        call.getOutputStream().write("PRMCODE\4".getBytes(StandardCharsets.US_ASCII));
        node.await().failed(1, ":" + (port + 2), "0.6.0", "Stop every node");
      }
    }
    assertThat(contents()).isEqualTo(before);
  }

  private static List<String> node() {
    return node(TestCluster.ports());
  }

  private static List<String> node(int port) {
    String seeds = "127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d".formatted(port, port + 1, port + 2);
    return List.of(
        "node",
        "--data",
        "cluster/node-0",
        "--listen",
        "127.0.0.1:" + port,
        "--seeds",
        seeds,
        "--memory",
        "512m");
  }

  @Test
  void aLocalClustersSettings() throws Exception {
    Files.writeString(folder.resolve("cluster/cluster.json"), "{\"format\":9,\"ports\":\"any\"}");
    assertRefused("cluster.json", List.of("cluster", "start", "--dir", "cluster", "--nodes", "4"));
    assertRefused("cluster.json", List.of("cluster", "stop", "--dir", "cluster"));
  }

  @Test
  void aManifest() throws Exception {
    Path manifest = filesNamed(folder.resolve("outputs/bitmaps"), "_.*").getFirst();
    Files.writeString(manifest, Files.readString(manifest).replace("\"format\":1", "\"format\":9"));
    String name = manifest.getFileName().toString();
    assertRefused(name, List.of("count", "outputs/bitmaps", "--allow-incomplete"));
    assertRefused(
        name,
        List.of("bitmap", "outputs/table", "--column", "user_code", "--out", "outputs/bitmaps"));
  }

  @Test
  void aClaim() throws Exception {
    Files.writeString(folder.resolve("outputs/bitmaps/.permacode-1.claim"), "{\"format\":9}");
    assertRefused(".permacode-1.claim", List.of("count", "outputs/bitmaps"));
  }

  private void assertRefused(String name, List<String> command) throws Exception {
    Map<Path, String> before = contents();
    Cli.in(folder).run(command).failed(1, name, "format version " + NEWER, "later release");
    assertThat(contents()).isEqualTo(before);
  }

  private Map<Path, String> contents() throws IOException {
    Map<Path, String> contents = new HashMap<>();
    for (Path file : filesNamed(folder, "(?!\\.?lock$).*")) {
      contents.put(file, HexFormat.of().formatHex(Files.readAllBytes(file)));
    }
    return contents;
  }
}
