package dev.permacode.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Dictionary;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The client library against real nodes. */
class ClusterTest {
  @TempDir Path folder;
  private final Map<String, Long> given = new ConcurrentHashMap<>();

  private static List<String> ids(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(
            i -> {
              Random random = new Random(i);
              return i % 7 == 0
                  ? "user-" + i
                  : new UUID(random.nextLong(), random.nextLong()).toString();
            })
        .toList();
  }

  private void load(Dictionary dictionary, List<String> values) {
    Codes codes = dictionary.load(Strings.of(values)).codes();
    for (int i = 0; i < values.size(); i++) {
      Long earlier = given.putIfAbsent(values.get(i), codes.get(i));
      assertThat(earlier == null || earlier == codes.get(i)).isTrue();
    }
  }

  private void checkEverything(Dictionary dictionary) {
    Snapshot latest = dictionary.latest();
    List<String> values = List.copyOf(given.keySet());
    long[] codes = values.stream().mapToLong(given::get).toArray();
    assertThat(LongStream.of(codes).sorted().toArray())
        .isEqualTo(LongStream.rangeClosed(1, latest.size()).toArray());
    assertThat(latest.encode(Strings.of(values)).array()).isEqualTo(codes);
    Strings decoded = latest.decode(new Codes(codes));
    assertThat(IntStream.range(0, codes.length).mapToObj(decoded::text).toList()).isEqualTo(values);
    LocalNodes.await(() -> dictionary.verify(latest.version()).problems().isEmpty());
  }

  private static List<Path> packs(Path node) {
    try (Stream<Path> files = Files.list(node.resolve("data"))) {
      return files.filter(file -> file.toString().endsWith(".pack")).toList();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  @Test
  void racingLoadsAreCompactedAndSurviveARestart() {
    try (LocalNodes nodes = new LocalNodes(folder, 3)) {
      Dictionary users = nodes.client().create("users");
      IntStream.range(0, 40).parallel().forEach(i -> load(users, ids(i * 2000, i * 2000 + 6000)));
      LocalNodes.await(() -> packs(nodes.folderOf(0)).size() < 20);
      checkEverything(users);

      IntStream.range(0, 3).forEach(nodes::stop);
      IntStream.range(0, 3).forEach(nodes::start);
      load(users, ids(80_000, 100_000));
      checkEverything(users);
    }
  }

  @Test
  void aPinnedReaderSeesNothingLater() {
    try (LocalNodes nodes = new LocalNodes(folder, 1)) {
      Dictionary users =
          nodes.client().create("users", DictionaryOptions.defaults().withReplicas(1));
      load(users, List.of("a", ""));
      load(users, List.of("b", "a"));

      assertThat(users.at(1).find(Strings.of(List.of("a", "b"))).array())
          .containsExactly(given.get("a"), Codes.NONE);
      assertThatThrownBy(() -> users.at(1).decode(new Codes(new long[] {3})))
          .hasMessageContaining("highest code is 2");
      assertThatThrownBy(() -> users.at(3)).hasMessageContaining("no version 3");
    }
  }

  @Test
  void aWriterWithLittleMemorySpillsAndCollisionsAreHarmless() {
    try (LocalNodes nodes = new LocalNodes(folder, 3)) {
      Permacode client =
          nodes.client(ClientOptions.defaults().withMemoryBytes(2 << 20).withSpillFolder(folder));
      Dictionary users =
          client.create("users", DictionaryOptions.defaults().withShards(1).withHashBits(14));
      load(users, Stream.concat(ids(0, 150_000).stream(), ids(0, 50_000).stream()).toList());
      load(users, ids(100_000, 200_000));
      checkEverything(users);
    }
  }

  @Test
  void replicasThatAreEachDamagedSomewhereRepairEachOther() throws IOException {
    try (LocalNodes nodes = new LocalNodes(folder, 3)) {
      Dictionary users = nodes.client().create("users", DictionaryOptions.defaults().withShards(1));
      load(users, ids(0, 100_000));
      checkEverything(users);
      for (int node = 0; node < 3; node++) {
        try (RandomAccessFile file =
            new RandomAccessFile(packs(nodes.folderOf(node)).getFirst().toFile(), "rw")) {
          file.seek(100_000L * (node + 1));
          file.writeLong(42);
        }
      }
      checkEverything(users);
    }
  }

  @Test
  void aNewNodeTakesItsShareAndThenALostOnesPlace() {
    try (LocalNodes nodes = new LocalNodes(folder, 3)) {
      Permacode client = nodes.client();
      Dictionary users = client.create("users", DictionaryOptions.defaults().withShards(16));
      load(users, ids(0, 50_000));
      nodes.add();
      for (int i = 0; !replicas(client).equals(List.of(12, 12, 12, 12)); i++) {
        assertThat(i).isLessThan(20_000);
        load(users, ids(50_000 + i * 10, 50_020 + i * 10));
      }
      checkEverything(users);

      nodes.stop(0);
      LocalNodes.await(() -> replicas(client).equals(List.of(0, 16, 16, 16)));
      checkEverything(users);
    }
  }

  @Test
  void aFolderThatLostItsIdentityKeepsItsOnlyCopyAtAnotherAddress() throws Exception {
    try (LocalNodes nodes = new LocalNodes(folder, 2)) {
      Permacode client = nodes.client();
      Dictionary users = client.create("users", DictionaryOptions.defaults().withReplicas(1));
      load(users, ids(0, 1000));
      nodes.stop(1);
      Files.delete(nodes.folderOf(1).resolve("data/identity"));

      try (NodeProcess _ = nodes.startElsewhere(1)) {
        // Long enough to join and sweep, were it let in.
        Thread.sleep(3000);
        assertThat(client.status().nodes()).hasSize(2);
      }
      nodes.start(1);
      checkEverything(users);
    }
  }

  @Test
  void aCopyOfARunningNodesFolderIsRefusedByName() throws Exception {
    try (LocalNodes nodes = new LocalNodes(folder, 2)) {
      Path copy = Files.createDirectories(nodes.folderOf(2).resolve("data"));
      LocalNodes.await(() -> nodes.node(1).unready().isEmpty());
      Files.copy(nodes.folderOf(1).resolve("data/identity"), copy.resolve("identity"));

      try (NodeProcess second = nodes.startElsewhere(2)) {
        assertThat(second.node().refusal().get(2, TimeUnit.MINUTES))
            .hasMessageContaining(nodes.address(1) + " is running with this folder's identity");
      }
      assertThat(nodes.client().status().nodes())
          .extracting(ClusterStatus.NodeStatus::address)
          .containsExactlyInAnyOrder(nodes.address(0).toString(), nodes.address(1).toString());
    }
  }

  private static List<Integer> replicas(Permacode client) {
    return client.status().nodes().stream()
        .map(ClusterStatus.NodeStatus::replicas)
        .sorted()
        .toList();
  }
}
