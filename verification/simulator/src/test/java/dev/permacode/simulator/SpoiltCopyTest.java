package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.backup.Backup;
import dev.permacode.backup.BackupRun;
import dev.permacode.backup.RestoreRun;
import dev.permacode.backup.Watcher;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.world.Damage;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.MemoryLocation;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.storage.StoredFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A disk spoils the copies that a repair, a move or a restore writes to it. */
class SpoiltCopyTest extends ScriptedCluster {
  private static final int SPOILT = 4;
  private static final Duration UNTIL_SETTLED = Duration.ofSeconds(30);
  private static final Strings ROWS =
      Strings.of(IntStream.range(0, 40).mapToObj(row -> "1-" + row).toList());

  /** Flips a bit in each of a host's next pack files. */
  private final class BadDisk implements Observer {
    final List<String> spoilt = new ArrayList<>();
    final List<Integer> packsHeld = new ArrayList<>();
    final Host host;
    private final Damage.Shape shape;
    private final String moment;
    private int left;

    /** As soon as it can: the device has nothing to spoil until after the sync. */
    BadDisk(Host host, Damage.Shape shape, int files) {
      this(host, shape, shape == Damage.Shape.BIT_FLIPS ? "sync" : "open|rename", files);
    }

    /**
     * The moment is a pattern for the operation on the unfinished file that the damage precedes.
     */
    BadDisk(Host host, Damage.Shape shape, String moment, int files) {
      this.moment = moment;
      this.host = host;
      this.shape = shape;
      left = files;
      cluster.observe(this);
    }

    void mend() {
      left = 0;
    }

    @Override
    public void disk(SimProcess process, String operation, String file) {
      if (process.equals(host.process())
          && operation.matches(moment)
          && file.contains(StoredFile.SUFFIX + StoredFile.UNFINISHED)
          && spoilt.stream().noneMatch(file::startsWith)
          && left > 0) {
        left--;
        spoilt.add(file.substring(0, file.indexOf(StoredFile.UNFINISHED)));
        packsHeld.add(host.drive().packs().size());
        host.drive().damage(spoilt.getLast() + StoredFile.UNFINISHED, new Damage(shape, 18, 19));
      }
    }
  }

  SpoiltCopyTest() {
    super(new Scene(1, 3, 1, 64 << 20));
    scene.world.allowLoggedErrors(false);
  }

  private long[] loadRows() {
    long[] codes = call(it -> it.dictionary(IDS).load(ROWS).codes().array());
    scene.world.runFor(Duration.ofSeconds(12));
    return codes;
  }

  private void assertWhole(long[] codes) {
    assertThat(call(it -> it.dictionary(IDS).verify(1)).problems()).isEmpty();
    long[] found = call(it -> it.dictionary(IDS).at(1).find(ROWS).array());
    assertThat(found).isEqualTo(codes);
  }

  @Test
  void theyAreFoundAtOnceAndDoNotPileUp() {
    long[] codes = loadRows();
    Host host = scene.host(0);
    Drive.Image image = host.drive().currentImage();
    NavigableMap<String, byte[]> files = new TreeMap<>(image.files());
    host.drive().packs().forEach(files::remove);
    host.stopWith(new Drive.Image(files, image.births()));
    host.startIfDown();
    BadDisk disk = new BadDisk(host, Damage.Shape.BIT_FLIPS, SPOILT);

    scene.world.runFor(UNTIL_SETTLED);

    assertThat(disk.spoilt).hasSize(SPOILT);
    assertThat(disk.packsHeld).allMatch(count -> count <= 1);
    assertThat(host.drive().packs()).hasSize(1).doesNotContainAnyElementsOf(disk.spoilt);
    assertWhole(codes);
  }

  @Test
  void aDrainedNodeKeepsTheLastGoodCopyUntilItsSuccessorHasOne() {
    drainOnto(host -> new BadDisk(host, Damage.Shape.BIT_FLIPS, Integer.MAX_VALUE), true);
  }

  @Test
  void itDoesSoThoughACacheHidesTheDamage() {
    drainOnto(
        host -> new BadDisk(host, Damage.Shape.BIT_FLIPS_ON_THE_DEVICE, Integer.MAX_VALUE), true);
  }

  @Test
  void itKeepsItsFileIfTheCopyRotsJustAfterItWasReadBack() {
    drainOnto(
        host ->
            new BadDisk(host, Damage.Shape.BIT_FLIPS_ON_THE_DEVICE, "rename", Integer.MAX_VALUE),
        false);
  }

  @Test
  void aLoadWithOneReplicaIsNotConfirmedOnASpoiltCopy() {
    recreateWithOneReplica();
    List<BadDisk> disks =
        cluster.hosts().stream()
            .map(host -> new BadDisk(host, Damage.Shape.BIT_FLIPS_ON_THE_DEVICE, 1))
            .toList();

    long[] codes = loadRows();
    cluster.hosts().forEach(Host::losePower);
    cluster.hosts().forEach(Host::startIfDown);
    scene.world.runFor(A_WHILE);

    assertThat(disks).anyMatch(disk -> !disk.spoilt.isEmpty());
    assertWhole(codes);
  }

  private void recreateWithOneReplica() {
    call(it -> it.drop(IDS));
    call(it -> it.create(IDS, DictionaryOptions.defaults().withShards(1).withReplicas(1)));
  }

  private void drainOnto(Function<Host, BadDisk> badDisk, boolean keepsItsReplica) {
    recreateWithOneReplica();
    long[] codes = loadRows();
    Host leaving =
        cluster.hosts().stream()
            .filter(it -> !it.drive().packs().isEmpty())
            .findAny()
            .orElseThrow();
    List<String> good = leaving.drive().packs();
    cluster.addHost();
    scene.world.runFor(A_WHILE);
    List<BadDisk> others =
        cluster.hosts().stream().filter(host -> !host.equals(leaving)).map(badDisk).toList();

    call(
        it -> {
          it.drain(leaving.address());
          return true;
        });
    scene.world.runFor(UNTIL_SETTLED);

    assertThat(others).anyMatch(disk -> !disk.spoilt.isEmpty());
    assertThat(leaving.drive().packs()).isEqualTo(good);
    if (keepsItsReplica) {
      assertThat(call(Permacode::status).nodes())
          .anyMatch(
              node -> node.address().equals(leaving.address().toString()) && node.replicas() == 1);
    }

    others.forEach(BadDisk::mend);
    assertThat(scene.world.runUntil(() -> leaving.drive().packs().isEmpty(), Scene.LIMIT)).isTrue();
    leaving.retire();
    assertWhole(codes);
  }

  @ParameterizedTest
  @EnumSource(names = {"BIT_FLIPS", "BIT_FLIPS_ON_THE_DEVICE"})
  void aRestoresOnlyGoodCopyReplacesTheOthers(Damage.Shape shape) {
    assertRestoredOver(
        () ->
            List.of(
                new BadDisk(scene.host(0), shape, SPOILT), new BadDisk(scene.host(1), shape, 1)),
        () -> {});
  }

  @Test
  void andOneThatRotsAfterItWasReadBackOnceVerifyHasFoundIt() {
    assertRestoredOver(
        () ->
            List.of(
                new BadDisk(scene.host(0), Damage.Shape.BIT_FLIPS, SPOILT),
                new BadDisk(scene.host(1), Damage.Shape.BIT_FLIPS_ON_THE_DEVICE, "rename", 1)),
        () -> {
          assertThat(call(it -> it.dictionary(IDS).verify(1)).problems()).isNotEmpty();
          scene.world.runFor(UNTIL_SETTLED);
        });
  }

  private void assertRestoredOver(Supplier<List<BadDisk>> badDisks, Runnable afterwards) {
    long[] codes = loadRows();
    MemoryLocation backup = new MemoryLocation();
    call(it -> BackupRun.backUp(it, IDS, backup, Watcher.NONE));
    call(it -> it.drop(IDS));
    scene.world.runFor(A_WHILE);
    List<BadDisk> disks = badDisks.get();

    call(
        it ->
            RestoreRun.restore(
                it, Backup.open(backup, OptionalLong.empty()), IDS, 3, Watcher.NONE));
    scene.world.runFor(UNTIL_SETTLED);
    afterwards.run();

    for (BadDisk disk : disks) {
      assertThat(disk.left).isZero();
      assertThat(disk.host.drive().packs()).hasSize(1).doesNotContainAnyElementsOf(disk.spoilt);
    }
    assertWhole(codes);
  }
}
