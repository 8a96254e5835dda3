package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Import;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.Origin;
import dev.permacode.client.RowStream;
import dev.permacode.client.Snapshot;
import dev.permacode.core.env.Address;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Reading;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.world.DiskError;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.testkit.KnownIssue;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Imports and erasures that meet a load which began before them, or a node that missed them. */
class ImportAndEraseTest {
  private static final String PERSON = "zoe.quill@example.org";

  private final Scene scene = new Scene(1, 3, 2, 1 << 30);
  private final Scene.Client admin = scene.new Client();
  private final Dictionary users = admin.open();

  private static Strings strings(String... values) {
    return Strings.of(List.of(values));
  }

  /** It takes its base now, and sends its rows when it is told to. */
  private CompletableFuture<Codes> pausedLoad(CompletableFuture<?> go, Strings rows) {
    Scene.Client writer = scene.new Client();
    Dictionary dictionary = writer.open();
    Load load = writer.call(_ -> dictionary.begin(LoadOptions.defaults().withId("paused")));
    return go.thenCompose(
        _ ->
            writer.start(
                _ -> {
                  try (load) {
                    RowStream stream = load.newStream();
                    stream.add(rows);
                    stream.end();
                    load.commit();
                    return stream.nextCodes(rows.count());
                  }
                }));
  }

  private Import.Result importPairs(Strings values, long... codes) {
    try (Import pairs = users.beginImport(Reading.DEFAULT)) {
      Import.Pairs stream = pairs.newStream(Origin.UNNAMED);
      stream.add(values, new Codes(codes));
      stream.end();
      pairs.check(true);
      return pairs.commit();
    }
  }

  private List<Address> erasePerson() {
    return scene.finish(startErasing()).join();
  }

  private CompletableFuture<List<Address>> startErasing() {
    return admin.start(
        _ -> {
          Snapshot latest = users.latest();
          return latest.erase(latest.find(strings(PERSON))).awaitGone();
        });
  }

  private long disksWithThePerson() {
    return scene.cluster.hosts().stream()
        .filter(
            host ->
                host.drive().currentImage().files().values().stream()
                    .anyMatch(
                        file -> new String(file, StandardCharsets.ISO_8859_1).contains(PERSON)))
        .count();
  }

  private void assertWholeAfterARestart() {
    scene.cluster.hosts().forEach(Host::losePower);
    scene.cluster.hosts().forEach(Host::startIfDown);
    scene.world.runFor(Duration.ofSeconds(10));
    assertThat(admin.call(_ -> users.verify(users.latest().version())).problems()).isEmpty();
  }

  @Test
  void aLoadFromBeforeAnImportGetsTheImportedCodes() {
    CompletableFuture<Boolean> go = new CompletableFuture<>();
    CompletableFuture<Codes> codes = pausedLoad(go, strings("bob", "new", "ann", "cy"));
    admin.call(_ -> importPairs(strings("ann", "bob", "cy"), 70, 5, 9));
    assertThat(scene.finish(admin.start(_ -> users.load(strings("early")))))
        .isCompletedExceptionally();
    admin.call(it -> it.resume(Cluster.DICTIONARY));
    go.complete(true);
    assertThat(scene.finish(codes).join().array()).containsExactly(5, 71, 70, 9);
    assertWholeAfterARestart();
  }

  @Test
  void aLoadFromBeforeAnErasureGetsTheOldCodeAndLeavesNoBytes() {
    CompletableFuture<Boolean> go = new CompletableFuture<>();
    CompletableFuture<Codes> codes = pausedLoad(go, strings(PERSON, "a", "b", "c", "d", "e"));
    admin.call(_ -> users.load(strings(PERSON)));
    CompletableFuture<List<Address>> erasing = startErasing();
    scene.world.runFor(Duration.ofSeconds(8));
    assertThat(disksWithThePerson()).isZero();
    assertThat(erasing).isNotDone();
    go.complete(true);
    assertThat(scene.finish(erasing).join()).isEmpty();
    assertThat(disksWithThePerson()).isZero();
    assertThat(scene.finish(codes).join().array()).startsWith(1).containsOnly(1, 2, 3, 4, 5, 6);
    assertWholeAfterARestart();
    assertThat(disksWithThePerson()).isZero();
  }

  @Test
  void aNodeThatMissedAnErasureHidesItAtOldVersionsThoughItCannotRewrite() {
    admin.call(_ -> users.load(strings(PERSON)));
    Snapshot old = admin.call(_ -> users.latest());
    scene.world.runFor(Duration.ofSeconds(2));
    Host absent = scene.host(2);
    absent.losePower();
    assertThat(erasePerson()).containsExactly(absent.address());
    AtomicBoolean isFull = new AtomicBoolean(true);
    scene.cluster.observe(
        new Observer() {
          @Override
          public void disk(SimProcess process, String operation, String file) {
            if (isFull.get() && operation.equals("create") && file.endsWith(".pack.tmp")) {
              absent.drive().failNext(DiskError.NO_ROOM);
            }
          }
        });
    absent.startIfDown();
    scene.world.runFor(Duration.ofSeconds(10));
    scene.host(0).losePower();
    scene.host(1).losePower();
    assertThat(disksWithThePerson()).isOne();
    assertThat(admin.call(_ -> old.decode(new Codes(new long[] {1}))).isNull(0)).isTrue();
    isFull.set(false);
    assertWholeAfterARestart();
    assertThat(disksWithThePerson()).isZero();
  }

  @Test
  void anErasureDoesNotWaitForALoadThatBeganAfterItsValueWasAdded() {
    admin.call(_ -> users.load(strings(PERSON)));
    scene.world.runFor(Duration.ofSeconds(2));
    CompletableFuture<Codes> codes = pausedLoad(new CompletableFuture<>(), strings(PERSON));

    assertThat(erasePerson()).isEmpty();
    assertThat(codes).isNotDone();
  }

  @Test
  void aNodeThatIsCutOffFromTheCatalogFailsTheWaitAndDecodesNoMore() {
    Scene wide = new Scene(1, 3, 1, 1, 1 << 30);
    Scene.Client client = wide.new Client();
    Dictionary ids = client.open();
    client.call(_ -> ids.load(strings(PERSON)));
    Snapshot old = client.call(_ -> ids.latest());
    Codes first = new Codes(new long[] {1});
    client.call(_ -> old.decode(first));
    wide.world.runFor(Duration.ofSeconds(6));
    Host cutOff = wide.host(2);
    for (Host other : List.of(wide.host(0), wide.host(1))) {
      wide.cluster.network.swallow(cutOff.name(), other.name());
      wide.cluster.network.swallow(other.name(), cutOff.name());
    }

    CompletableFuture<?> erasing = wide.finish(client.start(_ -> old.erase(first).awaitGone()));
    assertThat(erasing).isCompletedExceptionally();
    assertThat(erasing.exceptionNow()).hasMessageContainingAll("not finished", cutOff.name());

    wide.host(0).losePower();
    wide.host(1).losePower();
    assertThat(wide.finish(client.start(_ -> old.decode(first)))).isCompletedExceptionally();
  }

  /** Erases so many that they fill the nodes' share, and then one more. */
  private static CompletableFuture<?> eraseOneMoreThanFit() {
    Scene small = new Scene(1, 3, 2, 3 << 20);
    Scene.Client client = small.new Client();
    Dictionary ids = client.open();
    client.call(
        _ ->
            ids.load(
                Strings.of(LongStream.range(0, 70_000).mapToObj(row -> "id-" + row).toList())));
    Codes many = new Codes(LongStream.rangeClosed(1, 69_000).toArray());
    client.call(_ -> ids.latest().erase(many));
    small.world.runFor(Duration.ofSeconds(5));

    CompletableFuture<?> more =
        small.finish(client.start(_ -> ids.latest().erase(new Codes(new long[] {70_000}))));
    assertThat(client.call(_ -> ids.latest().erase(many)).version()).isEqualTo(3);
    return more;
  }

  @Test
  void anErasureIsRefusedOnceEarlierOnesFillTheirShareOfTheHeap() {
    assertThat(eraseOneMoreThanFit().exceptionNow()).hasMessageContaining("more --memory");
  }

  @Test
  void earlierErasuresLeaveRoomForMore() throws Exception {
    CompletableFuture<?> more = eraseOneMoreThanFit();
    KnownIssue.expectFailure("large-erasures-fill-the-heap", () -> assertThat(more).isCompleted());
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void aRestartedNodeDecodesNothingThatWasErasedMeanwhile(boolean isCutOff, boolean hasOldDisk) {
    admin.call(_ -> users.load(strings(PERSON)));
    Snapshot old = admin.call(_ -> users.latest());
    Codes first = new Codes(new long[] {1});
    admin.call(_ -> old.decode(first));
    scene.world.runFor(Duration.ofSeconds(6));
    Host absent = scene.host(2);
    Drive.Image before = absent.drive().currentImage();
    if (!hasOldDisk) {
      absent.losePower();
    }
    erasePerson();
    if (hasOldDisk) {
      absent.stopWith(before);
    }

    for (Host other : List.of(scene.host(0), scene.host(1))) {
      Cluster.CLIENT_HOSTS.forEach(client -> scene.cluster.network.swallow(client, other.name()));
      if (isCutOff) {
        scene.cluster.network.swallow(absent.name(), other.name());
        scene.cluster.network.swallow(other.name(), absent.name());
      }
    }
    absent.startIfDown();
    List<CompletableFuture<Strings>> reads = new ArrayList<>();
    for (int read = 0; read < 100; read++) {
      reads.add(admin.start(_ -> old.decode(first)));
      scene.world.runFor(Duration.ofMillis(5));
    }

    reads.removeIf(read -> scene.finish(read).isCompletedExceptionally() && isCutOff);
    assertThat(reads).allMatch(read -> read.join().isNull(0));
  }

  @ParameterizedTest
  @CsvSource({"3,false", "3,true", "1,false", "1,true"})
  void aNodeThatIsCutOffFromAnErasureDecodesNothingForAReaderWhoIsNot(
      int voters, boolean isPaused) {
    Scene wide = new Scene(1, 3, voters, 16, 1 << 30);
    Scene.Client reader = wide.new Client();
    Dictionary ids = reader.open();
    Strings people = Strings.of(LongStream.range(0, 200).mapToObj(row -> "id-" + row).toList());
    Codes codes = reader.call(_ -> ids.load(people)).codes();
    Snapshot old = reader.call(_ -> ids.latest());
    wide.world.runFor(Duration.ofSeconds(6));
    reader.call(_ -> old.decode(codes));
    Host absent = wide.host(2);
    for (Host other : List.of(wide.host(0), wide.host(1))) {
      wide.cluster.network.swallow(absent.name(), other.name());
      wide.cluster.network.swallow(other.name(), absent.name());
    }
    Cluster.CLIENT_HOSTS.forEach(client -> wide.cluster.network.cut(client, absent.name()));
    if (isPaused) {
      absent.process().pause();
    }
    List<Address> unreached =
        wide.new Client()
            .call(it -> it.dictionary(Cluster.DICTIONARY).latest().erase(codes).awaitHidden());
    assertThat(unreached).containsExactly(absent.address());

    wide.cluster.network.mendAll();

    absent.process().resume();

    assertThat(reader.call(_ -> old.decode(codes)).nullCount()).isEqualTo(codes.count());
  }

  @Test
  void anErasureThatStandsStillTakesNoNodeForSilent() {
    CompletableFuture<Boolean> go = new CompletableFuture<>();
    SimProcess command = (SimProcess) admin.call(it -> it.context().scheduler());
    var _ = pausedLoad(go, strings(PERSON));
    admin.call(_ -> users.load(strings(PERSON)));
    CompletableFuture<List<Address>> erasing = startErasing();
    scene.world.runFor(Duration.ofSeconds(2));
    command.pause();
    scene.world.runFor(Duration.ofSeconds(6));
    command.resume();
    go.complete(true);
    assertThat(scene.finish(erasing).join()).isEmpty();
  }
}
