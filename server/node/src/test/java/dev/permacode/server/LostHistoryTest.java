package dev.permacode.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Contribution;
import dev.permacode.client.Dictionary;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.Loaded;
import dev.permacode.client.Permacode;
import dev.permacode.client.RowStream;
import dev.permacode.client.Snapshot;
import dev.permacode.client.Ticket;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.Version;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.records.SeenVersionsRecord;
import dev.permacode.storage.RecordFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clusters go back in time, and each piece of advice that they then give is followed. */
class LostHistoryTest {
  private static final int[] ALL = {0, 1, 2};

  @TempDir Path folder;
  private LocalNodes nodes;
  private Permacode admin;
  private Loaded first;

  @BeforeEach
  void start() {
    nodes = new LocalNodes(folder, 3);
    admin = nodes.client();
    first = admin.create("users", DictionaryOptions.defaults().withShards(3)).load(ids(0, 100));
  }

  @AfterEach
  void stop() {
    nodes.close();
  }

  private static Strings ids(int from, int to) {
    return Strings.of(IntStream.range(from, to).mapToObj(id -> "user-" + id).toList());
  }

  /** Of a client that has seen nothing yet. */
  private Dictionary users() {
    return nodes.client().dictionary("users");
  }

  private static PermacodeException refused(Kind kind, ThrowingCallable call) {
    PermacodeException failure = catchThrowableOfType(PermacodeException.class, call);
    assertThat(failure).isNotNull();
    assertThat(failure.kind()).as(failure.getMessage()).isEqualTo(kind);
    return failure;
  }

  private interface Change {
    void to(int node) throws IOException;
  }

  private void whileStopped(int[] some, Change change) throws IOException {
    IntStream.of(some).forEach(nodes::stop);
    for (int node : some) {
      change.to(node);
    }
    IntStream.of(some).forEach(nodes::start);
  }

  private void save(int node, String name) throws IOException {
    snapshot(nodes.folderOf(node), folder.resolve(name + node));
  }

  private void putBack(int node, String name, String part) throws IOException {
    delete(nodes.folderOf(node).resolve(part));
    snapshot(folder.resolve(name + node).resolve(part), nodes.folderOf(node).resolve(part));
  }

  /** As a snapshot of a stopped node's device: nothing shows that its catalog is a copy. */
  private static void snapshot(Path from, Path to) throws IOException {
    copy(from, to);
    Path log = Path.of(from.endsWith("catalog") ? "log" : "catalog/log");
    if (Files.deleteIfExists(to.resolve(log))) {
      Files.createLink(to.resolve(log), from.resolve(log));
    }
  }

  static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }

  private static void delete(Path tree) throws IOException {
    try (Stream<Path> files = Files.walk(tree)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }

  private List<Path> packs(int node) {
    try (Stream<Path> files = Files.list(nodes.folderOf(node).resolve("data"))) {
      return files.filter(file -> file.toString().endsWith(".pack")).toList();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  /** A node may take a second to write down the last of many quick loads. */
  private boolean hasWrittenDown(int node, long version) {
    Disk data = new LocalDisk(nodes.folderOf(node).resolve("data"));
    return new RecordFile<>(new SystemScheduler(), data, "witness", SeenVersionsRecord.class)
        .read().stream()
            .flatMap(record -> record.toSightings().stream())
            .anyMatch(seen -> seen.head().version() == version);
  }

  private void awaitProblem(String words) {
    LocalNodes.await(() -> admin.status().problems().stream().anyMatch(p -> p.contains(words)));
  }

  private void awaitWhole() {
    LocalNodes.await(() -> admin.status().problems().isEmpty());
    LocalNodes.await(() -> users().verify(users().latest().version()).problems().isEmpty());
  }

  private void assertFirstVersionReads() {
    assertThat(users().at(1).decode(first.codes()).text(7)).isEqualTo("user-7");
    assertThat(users().at(1).encode(ids(0, 100)).array()).isEqualTo(first.codes().array());
  }

  /** The surviving version is by then only in files that it shares with lost ones. */
  @Test
  void nodesCloseEveryDictionaryUntilItIsResumed() throws IOException {
    admin.create("devices");
    whileStopped(ALL, node -> save(node, "old"));
    Dictionary before = users();
    IntStream.range(1, 12).forEach(i -> before.load(ids(100 * i, 100 * i + 100)));
    Snapshot lost = before.latest();
    LocalNodes.await(() -> IntStream.of(ALL).allMatch(node -> packs(node).size() < 8));
    LocalNodes.await(() -> IntStream.of(ALL).allMatch(node -> hasWrittenDown(node, 12)));
    whileStopped(ALL, node -> putBack(node, "old", "catalog"));

    awaitProblem("with codes up to 1200");
    assertThat(refused(Kind.HALTED, () -> users().load(ids(5000, 5001))))
        .hasMessageContainingAll("up to version 1 and code 100", "resume users --after CODE");
    refused(Kind.HALTED, () -> users().latest());
    assertFirstVersionReads();
    refused(Kind.HALTED, () -> admin.dictionary("devices").load(ids(0, 1)));
    assertThat(refused(Kind.INVALID, () -> admin.resume("users", 1199)))
        .hasMessageContaining("1200");

    Version resumed = admin.resume("users", 1200);
    assertThat(List.of(resumed.version(), resumed.retired(), resumed.size()))
        .containsExactly(2L, 1100L, 1200L);
    Loaded after = before.load(ids(50, 150));
    assertThat(after.codes().get(0)).isEqualTo(first.codes().get(50));
    assertThat(after.codes().get(50)).isBetween(1201L, 1250L);
    assertThat(admin.resume("users", 1200)).isEqualTo(resumed);
    assertThat(refused(Kind.HALTED, () -> admin.dictionary("devices").load(ids(0, 1))))
        .hasMessageNotContaining("put back");
    assertThat(admin.resume("devices", 0).retired()).isZero();
    assertThat(admin.dictionary("devices").load(ids(0, 1)).codes().get(0)).isOne();
    assertThat(after.result().mark().mixesWith(first.result().mark())).isTrue();
    assertThat(after.result().mark().mixesWith(lost.mark())).isFalse();
    assertThat(refused(Kind.MISSING, () -> users().latest().decode(new Codes(new long[] {101}))))
        .hasMessageContaining("retired");
    awaitWhole();
    whileStopped(ALL, _ -> {});
    awaitWhole();
    assertFirstVersionReads();
  }

  @Test
  void theNewestCatalogsEndTheStopWithNothingLost() throws IOException {
    whileStopped(ALL, node -> save(node, "old"));
    Loaded second = users().load(ids(100, 200));
    awaitWhole();
    whileStopped(
        ALL,
        node -> {
          save(node, "new");
          putBack(node, "old", "catalog");
        });
    awaitProblem("newest catalog folders");
    whileStopped(ALL, node -> putBack(node, "new", "catalog"));
    assertThat(users().load(ids(100, 201)).codes().array())
        .startsWith(second.codes().array())
        .endsWith(201);
  }

  @Test
  void whenEveryFolderIsRestoredClientsAndMarksCanStillTell() throws IOException {
    ClientOptions remembering =
        ClientOptions.defaults().withStateFolder(Files.createDirectory(folder.resolve("state")));
    whileStopped(ALL, node -> save(node, "old"));
    Dictionary before = nodes.client(remembering).dictionary("users");
    Loaded lost = before.load(ids(100, 200));
    Snapshot open = before.latest();
    assertThat(open.decode(lost.codes()).text(0)).isEqualTo("user-100");
    whileStopped(ALL, node -> putBack(node, "old", ""));

    Loaded reissued = users().load(ids(200, 320));
    assertThat(reissued.result().mark().mixesWith(lost.result().mark())).isFalse();
    assertThat(refused(Kind.HALTED, () -> open.decode(lost.codes())))
        .hasMessageContaining("not in this cluster's history");
    refused(Kind.HALTED, () -> open.find(ids(200, 201)));
    refused(Kind.HALTED, before::latest);
    refused(Kind.HALTED, () -> before.load(ids(400, 401)));
    Dictionary later = nodes.client(remembering).dictionary("users");
    assertThat(refused(Kind.HALTED, later::latest)).hasMessageContaining("lost version 2");
    refused(Kind.HALTED, later::versions);
    assertThat(later.at(2).size()).isEqualTo(220);
    assertThat(refused(Kind.INVALID, () -> admin.resume("users", 200)))
        .hasMessageContaining("not the highest code");
    assertThat(refused(Kind.HALTED, () -> later.load(ids(400, 401))))
        .hasMessageContaining("This client has seen a version 2");

    assertThat(admin.resume("users", 220).retired()).isZero();
    assertThat(later.load(ids(400, 401)).codes().get(0)).isEqualTo(221);
    assertThat(before.latest().decode(reissued.codes()).text(119)).isEqualTo("user-319");
  }

  @Test
  void copiesOfEveryFolderStopLoadsThoughNobodyRemembersMore() throws IOException {
    admin.create("devices");
    whileStopped(ALL, node -> copy(nodes.folderOf(node), folder.resolve("old" + node)));
    users().load(ids(100, 200));
    whileStopped(new int[] {0}, node -> putBack(node, "old", ""));
    awaitWhole();

    whileStopped(ALL, node -> putBack(node, "old", ""));
    assertThat(refused(Kind.HALTED, () -> users().load(ids(200, 201))))
        .hasMessageContaining("copies");
    assertFirstVersionReads();
    admin.resume("users", 200);
    assertThat(admin.resumeWithNothingLost()).containsOnlyKeys("devices");
    whileStopped(ALL, _ -> {});
    assertThat(users().load(ids(200, 201)).codes().get(0)).isEqualTo(201);
    assertThat(nodes.client().dictionary("devices").load(ids(0, 1)).codes().get(0)).isOne();
  }

  @Test
  void aNodeThatReturnsWithHigherCodesClosesTheDictionaryAgain() throws IOException {
    whileStopped(ALL, node -> save(node, "old"));
    users().load(ids(100, 200));
    awaitWhole();
    whileStopped(
        ALL,
        node -> {
          save(node, "new");
          putBack(node, "old", "");
        });
    admin.resume("users", 150);
    Loaded reissued = users().load(ids(200, 210));
    whileStopped(new int[] {2}, node -> putBack(node, "new", "data"));
    awaitProblem("with codes up to 200");
    refused(Kind.HALTED, () -> users().load(ids(300, 301)));
    admin.resume("users", 200);
    assertThat(users().load(ids(200, 211)).codes().array())
        .startsWith(reissued.codes().array())
        .endsWith(201);
    awaitWhole();
  }

  @Test
  void noDictionaryIsCreatedWhileOneIsLostWhole() throws IOException {
    whileStopped(ALL, node -> save(node, "old"));
    Dictionary devices = admin.create("devices");
    devices.load(ids(0, 100));
    LocalNodes.await(() -> devices.verify(1).problems().isEmpty());
    whileStopped(ALL, node -> putBack(node, "old", "catalog"));
    // At once: the nodes have yet to join the new leader.
    refused(Kind.HALTED, () -> admin.create("devices"));
    awaitProblem("has lost dictionary " + devices.identity());
    refused(Kind.HALTED, () -> users().load(ids(100, 101)));
    admin.resume("users", 100);
    assertThat(users().load(ids(100, 101)).codes().get(0)).isEqualTo(101);
    refused(Kind.HALTED, () -> admin.create("devices"));
    for (int node : ALL) {
      for (Path pack : packs(node)) {
        if (pack.getFileName().toString().startsWith(devices.identity())) {
          Files.delete(pack);
        }
      }
    }
    awaitWhole();
    admin.create("devices");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aShardWhoseMoveIsLostIsKept(boolean newestCatalogsExist) throws IOException {
    int[] four = {0, 1, 2, nodes.add()};
    awaitReplicasOn(3);
    Dictionary devices =
        admin.create("devices", DictionaryOptions.defaults().withReplicas(1).withShards(4));
    Codes codes = devices.load(ids(0, 100)).codes();
    whileStopped(four, node -> save(node, "old"));
    admin.drain(nodes.address(3));
    LocalNodes.await(() -> packs(3).isEmpty());
    whileStopped(
        four,
        node -> {
          save(node, "new");
          if (node < 3) {
            putBack(node, "old", "catalog");
          }
        });
    awaitProblem("no running node has code");
    awaitProblem("may have the only copy of shard");
    if (newestCatalogsExist) {
      whileStopped(ALL, node -> putBack(node, "new", "catalog"));
    } else {
      nodes.stop(3);
      for (int node : ALL) {
        for (Path pack : packs(node)) {
          if (pack.getFileName().toString().startsWith(devices.identity())) {
            Files.copy(pack, nodes.folderOf(3).resolve("data").resolve(pack.getFileName()));
          }
        }
      }
      nodes.start(3);
      admin.resume("devices", 100);
      admin.resume("users", 100);
    }
    assertThat(nodes.client().dictionary("devices").load(ids(0, 100)).codes().array())
        .isEqualTo(codes.array());
  }

  private void awaitReplicasOn(int node) {
    LocalNodes.await(
        () -> admin.status().nodes().stream().anyMatch(n -> n.id() == node && n.replicas() > 0));
  }

  /** The copy is from before that node was added, so there is none of its folder. */
  @Test
  void aNodeThatTheCatalogHasForgottenIsHeard() throws IOException {
    whileStopped(ALL, node -> save(node, "old"));
    int gone = nodes.add();
    awaitReplicasOn(gone);
    int added = nodes.add();
    awaitReplicasOn(added);
    users().load(ids(100, 200));
    LocalNodes.await(() -> hasWrittenDown(added, 2));
    nodes.stop(gone);
    nodes.stop(added);
    whileStopped(ALL, node -> putBack(node, "old", ""));
    nodes.start(added);
    awaitProblem("with codes up to 200");
    admin.resume("users", 200);
    assertThat(users().load(ids(100, 101)).codes().get(0)).isEqualTo(201);
    awaitWhole();
  }

  @Test
  void aRunThatOutlivesItsHistoryHandsOutNoCodeOfIt() throws IOException {
    whileStopped(ALL, node -> save(node, "old"));
    users().load(ids(100, 200));
    LoadOptions hour = new LoadOptions("hour", 0, 1, true);
    Dictionary writer = users();
    Ticket ticket;
    try (Load load = writer.begin(hour)) {
      ticket = load.ticket();
    }
    try (Contribution stalled = users().contribute(ticket, true)) {
      RowStream rows = stalled.newStream();
      rows.add(ids(100, 200));
      rows.end();
      stalled.deliver(ticket);
      whileStopped(ALL, node -> putBack(node, "old", ""));
      admin.resume("users", 200);
      users().load("hour", ids(100, 200));
      try (Load rerun = users().begin(hour)) {
        assertThatThrownBy(() -> stalled.fetchCodes(rerun.ticket()))
            .hasFieldOrPropertyWithValue("kind", Kind.OUTCOME_UNKNOWN)
            .cause()
            .hasFieldOrPropertyWithValue("kind", Kind.HALTED);
      }
    }
  }

  @Test
  void aWriterRemembersTheVersionThatItBeganOn() throws IOException {
    whileStopped(ALL, node -> save(node, "old"));
    users().load(ids(100, 200));
    Dictionary writer = users();
    writer.begin(new LoadOptions("hour", 0, 1, true)).close();
    whileStopped(ALL, node -> putBack(node, "old", ""));
    refused(Kind.HALTED, () -> writer.load("hour", ids(200, 201)));
  }

  @Test
  void anOldCatalogConfirmsNothingThatTheNewestWouldLack() throws IOException {
    admin.create("devices");
    whileStopped(ALL, node -> save(node, "old"));
    users().load(ids(100, 200));
    awaitWhole();
    whileStopped(
        ALL,
        node -> {
          save(node, "new");
          putBack(node, "old", "catalog");
        });
    awaitProblem("newest catalog folders");
    refused(Kind.HALTED, () -> nodes.client().dictionary("devices").load(ids(0, 7)));
    refused(Kind.HALTED, () -> admin.create("sessions"));
    whileStopped(ALL, node -> putBack(node, "new", "catalog"));
    awaitWhole();
    assertThat(nodes.client().dictionary("devices").load(ids(0, 7)).result().version()).isOne();
  }

  @Test
  void codesWorkUpToTheLimitAndNeverPassIt() {
    refused(Kind.INVALID, () -> admin.resume("users", Lineage.CODE_LIMIT - 1));
    admin.resume("users", 5L << 32);
    Dictionary users = users();
    IntStream.range(1, 10).forEach(i -> users.load(ids(100 * i, 100 * i + 100)));
    admin.resume("users", Lineage.CODE_LIMIT - 101);
    assertThat(refused(Kind.INVALID, () -> users.load(ids(0, 1101)))).hasMessageContaining("2^47");
    Codes codes = users.load(ids(0, 1100)).codes();
    LocalNodes.await(() -> IntStream.of(ALL).allMatch(node -> packs(node).size() < 8));
    Snapshot full = users.latest();
    assertThat(full.size()).isEqualTo(Lineage.CODE_LIMIT - 1);
    assertThat(full.codes(0, Long.MAX_VALUE).toArray()).containsExactlyInAnyOrder(codes.array());
    assertThat(full.encode(full.decode(codes)).array()).isEqualTo(codes.array());
    awaitWhole();
  }
}
