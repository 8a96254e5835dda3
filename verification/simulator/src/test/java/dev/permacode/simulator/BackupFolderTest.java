package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.backup.Backup;
import dev.permacode.backup.BackupRun;
import dev.permacode.backup.BackupSizes;
import dev.permacode.backup.LocalCarrier;
import dev.permacode.backup.RestoreRun;
import dev.permacode.backup.Summary;
import dev.permacode.backup.Watcher;
import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.MemoryLocation;
import dev.permacode.store.Location;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup succeeds only if its folder durably has the version that it names. */
class BackupFolderTest extends ScriptedCluster {
  private final MemoryLocation folder = new MemoryLocation();
  private SortedMap<String, byte[]> durable = new TreeMap<>();

  /** Hears each operation and its file, once it is done. */
  private BiConsumer<String, String> after = (_, _) -> {};

  private boolean isSafeToShare = true;

  BackupFolderTest() {
    super(new Scene(1, 3, 2, 1 << 30));
  }

  private Location watched(Location real) {
    return (Location)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Location.class},
            (_, method, arguments) -> {
              try {
                Object result =
                    method.getName().equals("isSafeToShare")
                        ? isSafeToShare
                        : method.invoke(real, arguments);
                if (method.getName().equals("flush")) {
                  durable = new TreeMap<>(folder.files());
                }
                after.accept(method.getName(), real.name());
                return result instanceof Location inner ? watched(inner) : result;
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  private Summary backUp(Permacode client) {
    return BackupRun.backUp(client, IDS, watched(folder), Watcher.NONE);
  }

  private long sizeRestoredAfterAPowerCut() {
    call(it -> it.drop(IDS));
    Backup backup = Backup.open(new MemoryLocation(durable, ""), OptionalLong.empty());
    return call(it ->
            RestoreRun.restore(
                it,
                backup,
                new RestoreRun.Wish(IDS, 3, 0, true),
                LocalCarrier.of(backup.location()),
                Watcher.NONE))
        .size();
  }

  private static long eraseTheFirst(Permacode client) {
    return client.dictionary(IDS).latest().erase(new Codes(new long[] {1})).version();
  }

  private void dieAfterTheManifest() {
    after =
        (operation, file) -> {
          if (operation.equals("create") && file.endsWith(".manifest")) {
            after =
                (_, _) -> {
                  throw PermacodeException.unavailable("It was killed.");
                };
            after.accept(operation, file);
          }
        };
    failure(Kind.UNAVAILABLE, this::backUp);
    after = (_, _) -> {};
  }

  @Test
  void aFolderThatCannotKeepTwoRunsApartNeedsTheUsersWord() {
    isSafeToShare = false;
    BackupRun.Destination alone =
        new BackupRun.Destination(watched(folder), LocalCarrier.of(folder), true);
    load(IDS, "apple");
    assertThat(failure(Kind.INVALID, this::backUp)).contains("--sole-writer");
    assertThat(folder.files()).containsOnlyKeys("permacode-backup");
    call(it -> BackupRun.backUp(it, IDS, alone, Watcher.NONE));

    load(IDS, "banana");
    call(BackupFolderTest::eraseTheFirst);
    Set<String> before = Set.copyOf(folder.files().keySet());
    assertThat(failure(Kind.INVALID, this::backUp)).contains("--sole-writer");
    assertThat(folder.files()).containsOnlyKeys(before);

    call(it -> BackupRun.backUp(it, IDS, alone, Watcher.NONE));
    assertThat(sizeRestoredAfterAPowerCut()).isEqualTo(2);
  }

  @Test
  void aRetryWithNothingToAddSyncsWhatAKilledRunLeft() {
    load(IDS, "apple");
    call(this::backUp);
    load(IDS, "banana");
    dieAfterTheManifest();

    assertThat(call(this::backUp).size()).isEqualTo(2);
    assertThat(sizeRestoredAfterAPowerCut()).isEqualTo(2);
  }

  @Test
  void aCheckWhoseFilesARewriteHasDeletedSaysToRunItAgain() {
    load(IDS, "apple");
    call(this::backUp);
    Backup opened = Backup.open(folder, OptionalLong.empty());
    call(BackupFolderTest::eraseTheFirst);
    call(this::backUp);

    assertThat(
            failure(Kind.UNAVAILABLE, it -> opened.check(it.context().scheduler(), Watcher.NONE)))
        .contains("run this again");
  }

  @Test
  void replacedRunsGoForGoodAndOnlyOnceTheirReplacementIsDurable() {
    load(IDS, "apple");
    call(this::backUp);
    call(BackupFolderTest::eraseTheFirst);
    dieAfterTheManifest();
    after =
        (operation, _) -> {
          if (operation.equals("delete")) {
            assertThat(durable).containsKey("00000002.manifest");
          }
        };

    call(this::backUp);
    assertThat(durable.keySet()).noneMatch(name -> name.startsWith("00000001"));
  }

  @Test
  void aRunWhoseNumberWasTakenAndFreedAgainFails() {
    load(IDS, "apple");
    String refusal =
        failure(
            Kind.EXISTS,
            client -> {
              after =
                  (_, _) -> {
                    after = (_, _) -> {};
                    backUp(client);
                    eraseTheFirst(client);
                    backUp(client);
                    load(client, IDS, "banana");
                  };
              return backUp(client);
            });

    assertThat(refusal).contains("Another backup");
    assertThat(call(this::backUp).size()).isEqualTo(2);
    assertThat(sizeRestoredAfterAPowerCut()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {".strings", ".manifest"})
  void aFileThatIsSpoiltOnWritingLeavesTheBackupAsItWas(String ending) {
    load(IDS, "apple");
    load(IDS, "banana");
    call(this::backUp);
    call(BackupFolderTest::eraseTheFirst);
    after =
        (operation, file) -> {
          if (operation.equals("create") && file.endsWith(ending)) {
            byte[] spoilt = folder.files().get(file).clone();
            spoilt[0] ^= 1;
            folder.files().put(file, spoilt);
          }
        };

    assertThat(failure(Kind.UNAVAILABLE, this::backUp)).contains("did not read back");
    assertThat(sizeRestoredAfterAPowerCut()).isEqualTo(2);
  }

  @Test
  void versionsThatFillMoreThanAPageGoToFilesOfTheirOwn() {
    int count = 150_000;
    Strings rows = Strings.of(IntStream.range(0, count).mapToObj(row -> "id-" + row).toList());
    call(it -> it.dictionary(IDS).load(rows));
    for (int spared = 5; spared > 0; spared--) {
      // From another start each time, since a part that is as before makes no version.
      Codes codes = new Codes(LongStream.rangeClosed(spared + 1, count).toArray());
      call(it -> it.dictionary(IDS).latest().erase(codes));
    }
    call(this::backUp);
    load(IDS, "id-" + count);
    call(this::backUp);
    call(this::backUp);

    List<String> pages = durable.keySet().stream().filter(it -> it.endsWith(".versions")).toList();
    assertThat(pages).hasSize(2);
    folder.files().remove(pages.getFirst());
    assertThat(failure(Kind.DAMAGED, this::backUp)).contains("have gone");
    assertThat(sizeRestoredAfterAPowerCut()).isEqualTo(count + 1);
  }

  private Summary backUpInTinyFiles(Permacode client) {
    return BackupRun.backUp(client, IDS, watched(folder), BackupSizes.TINY, Watcher.NONE);
  }

  private static long erase(Permacode client, List<String> values) {
    Snapshot latest = client.dictionary(IDS).latest();
    return latest.erase(latest.find(Strings.of(values)), Duration.ofDays(30)).version();
  }

  private List<String> loadSome(String prefix, int count) {
    List<String> values = IntStream.range(0, count).mapToObj(row -> prefix + "-" + row).toList();
    call(it -> it.dictionary(IDS).load(Strings.of(values)));
    return values;
  }

  /** Checks the durable files, and returns the strings that are no tombstones. */
  private List<String> readable() {
    try (Backup backup = Backup.open(new MemoryLocation(durable, ""), OptionalLong.empty())) {
      call(it -> backup.check(it.context().scheduler(), Watcher.NONE));
      return backup
          .plainBlocks()
          .map(PackedBlock::unpack)
          .flatMap(
              strings ->
                  IntStream.range(0, strings.count())
                      .filter(row -> !strings.isErased(row))
                      .mapToObj(row -> Objects.requireNonNull(strings.text(row))))
          .toList();
    }
  }

  private List<String> filesEndingIn(String ending) {
    return folder.files().keySet().stream().filter(it -> it.endsWith(ending)).toList();
  }

  @Test
  void anErasureReplacesOnlyItsPartAndThePagesThatChange() {
    List<String> kept = new ArrayList<>();
    for (int run = 0; run < 60; run++) {
      kept.addAll(loadSome("run" + run, 40));
      if (run % 30 == 29) {
        call(this::backUpInTinyFiles);
      }
    }
    Set<String> before = Set.copyOf(folder.files().keySet());
    List<String> doomed = List.of(kept.remove(50));
    call(it -> erase(it, doomed));

    call(this::backUpInTinyFiles);

    assertThat(readable()).containsExactlyInAnyOrderElementsOf(kept);
    assertThat(filesEndingIn(".parts")).hasSizeGreaterThan(3);
    assertThat(before)
        .filteredOn(it -> !folder.files().containsKey(it))
        .map(it -> it.substring(it.indexOf('.') + 1))
        .containsExactlyInAnyOrder("manifest", "manifest", "strings", "parts", "parts", "versions");

    // A later request that repeats the value finds a tombstone.
    List<String> parts = filesEndingIn(".strings");
    call(
        it ->
            it.dictionary(IDS)
                .latest()
                .erase(it.dictionary(IDS).latest().find(Strings.of(doomed))));
    call(this::backUpInTinyFiles);
    assertThat(filesEndingIn(".strings")).isEqualTo(parts);
    assertThat(sizeRestoredAfterAPowerCut()).isEqualTo(60 * 40);
  }

  @Test
  void runsThatAreKilledOrOvertakenAtAnyStepLoseNothingAndLeaveNoErasedValue() {
    Random random = new Random(1);
    List<String> kept = new ArrayList<>();
    for (int round = 0; round < 60; round++) {
      kept.addAll(loadSome("round" + round, 2 + random.nextInt(20)));
      Collections.shuffle(kept, random);
      List<String> first = random.nextBoolean() ? List.of(kept.removeLast()) : List.of();
      List<String> second = random.nextBoolean() ? List.of(kept.removeLast()) : List.of();
      AtomicInteger steps =
          new AtomicInteger(1 + random.nextInt(first.isEmpty() ? 40 : 4 * round + 40));
      boolean isKilled = random.nextBoolean();
      var _ =
          scene.finish(
              scene.new Client()
                  .start(
                      client -> {
                        erase(client, first);
                        after =
                            (_, _) -> {
                              if (steps.decrementAndGet() <= 0 && isKilled) {
                                throw PermacodeException.unavailable("It was killed.");
                              } else if (steps.get() == 0) {
                                backUpInTinyFiles(client);
                                erase(client, second);
                                backUpInTinyFiles(client);
                              }
                            };
                        return backUpInTinyFiles(client);
                      }));
      after = (_, _) -> {};
      call(it -> erase(it, second));

      call(this::backUpInTinyFiles);

      assertThat(readable()).containsExactlyInAnyOrderElementsOf(kept);
      assertThat(filesEndingIn(".strings")).hasSize(partsListed());
    }
  }

  private int partsListed() {
    Set<String> opened = new HashSet<>();
    after = (_, file) -> opened.add(file);
    try (Backup backup = Backup.open(watched(folder), OptionalLong.empty())) {
      assertThat(backup.plainBlocks().toList()).isNotEmpty();
    }
    after = (_, _) -> {};
    return (int) opened.stream().filter(it -> it.endsWith(".strings")).count();
  }

  @Test
  void aRunThatReadsAStalledRunsManifestDeletesNothingByIt() {
    List<String> kept = new ArrayList<>(loadSome("first", 5));
    call(this::backUpInTinyFiles);
    kept.addAll(loadSome("second", 5));
    MemoryLocation ofStalledRun = new MemoryLocation(new TreeMap<>(folder.files()), "");
    call(it -> BackupRun.backUp(it, IDS, ofStalledRun, BackupSizes.TINY, Watcher.NONE));
    call(this::backUpInTinyFiles);
    List<String> doomed = List.of(kept.removeFirst());

    failure(
        Kind.EXISTS,
        client -> {
          after =
              (_, _) -> {
                after = (_, _) -> {};
                erase(client, doomed);
                backUpInTinyFiles(client);
                ofStalledRun
                    .files()
                    .forEach(
                        (name, bytes) -> {
                          if (name.endsWith(".manifest")) {
                            folder.files().put(name, bytes);
                          }
                        });
              };
          return backUpInTinyFiles(client);
        });

    call(this::backUpInTinyFiles);
    assertThat(readable()).containsExactlyInAnyOrderElementsOf(kept);
  }

  @Test
  void tombstonesThatAreLongerThanTheirStringsSplitTheirBlock() {
    List<String> shortOnes = IntStream.range(0, 20_000).mapToObj(Integer::toString).toList();
    List<String> longOnes = IntStream.range(0, 200).mapToObj(i -> i + "x".repeat(30_000)).toList();
    call(
        it ->
            it.dictionary(IDS)
                .load(Strings.of(Stream.concat(shortOnes.stream(), longOnes.stream()).toList())));
    call(this::backUp);
    call(it -> erase(it, shortOnes));

    call(this::backUp);

    assertThat(readable()).containsExactlyInAnyOrderElementsOf(longOnes);
    assertThat(sizeRestoredAfterAPowerCut()).isEqualTo(20_200);
  }

  @Test
  void aFolderThatHasLostItsOnlyManifestIsRefused() {
    load(IDS, "apple");
    call(this::backUp);
    call(BackupFolderTest::eraseTheFirst);
    call(this::backUp);
    folder.files().remove("00000002.manifest");

    assertThat(failure(Kind.DAMAGED, this::backUp)).contains("manifest has gone");
  }

  @Test
  void aClientThatHasSeenALostVersionBacksNothingUp(@TempDir Path state) {
    load(IDS, "apple");
    List<Drive.Image> old = scene.copyDisks();
    Scene.Client client = scene.new Client(ClientOptions.defaults().withStateFolder(state));
    client.call(it -> load(it, IDS, "banana"));
    restore(old);

    assertThat(scene.finish(client.start(this::backUp))).isCompletedExceptionally();
    assertThat(folder.files()).isEmpty();
  }
}
