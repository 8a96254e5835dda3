package dev.permacode.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Loaded;
import dev.permacode.core.protocol.AnchoredLoadId;
import dev.permacode.core.protocol.Version;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Damage;
import dev.permacode.simulator.world.Drive;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Old version records leave the snapshots for files of their own, which voters copy and mend. */
class SealedVersionsTest extends ScriptedCluster {
  private static final int LOADS = 80;

  private final Scene.Client client = scene.new Client();
  private final Dictionary ids = client.open();

  SealedVersionsTest() {
    super(new Scene(1, 3, 2, 1 << 30));
  }

  private Loaded load(int number) {
    return client.call(_ -> ids.load("load " + number, Strings.of(List.of("value-" + number))));
  }

  private static List<String> sealedOn(Host host) {
    return host.drive().names().stream().filter(name -> name.contains("sealed-")).toList();
  }

  /** A second time, it finds each load by its id. */
  private void loadAndDecodeAll() {
    for (int number = 1; number <= LOADS; number++) {
      assertThat(load(number).result().version()).isEqualTo(number);
    }
    Codes codes = new Codes(LongStream.rangeClosed(1, LOADS).toArray());
    Strings decoded = call(it -> it.dictionary(IDS).latest().decode(codes));
    for (int row = 0; row < LOADS; row++) {
      assertThat(decoded.text(row)).isEqualTo("value-" + (row + 1));
    }
  }

  @Test
  void everyVersionOutlastsAPowerCutAndNoSnapshotHoldsTheOldOnes() {
    loadAndDecodeAll();
    List<Version> before = client.call(_ -> ids.versions());
    restore(scene.copyDisks());
    loadAndDecodeAll();
    assertThat(client.<List<Version>>call(_ -> ids.versions())).isEqualTo(before);
    assertThat(load(LOADS + 1).codes().get(0)).isEqualTo(LOADS + 1);
    assertThat(scene.host(0).drive().currentImage().files().entrySet())
        .filteredOn(file -> new String(file.getValue(), UTF_8).contains("load 10"))
        .singleElement()
        .satisfies(file -> assertThat(file.getKey()).contains("sealed-"));
  }

  @Test
  void anIdThatTheLibraryChoseIsFoundWhereverItWasSealed() {
    List<String> chosen = new ArrayList<>();
    for (int number = 1; number <= LOADS; number++) {
      Strings rows = Strings.of(List.of("value-" + number));
      // One id's anchor is too late to lead to its version.
      String id = AnchoredLoadId.of(LOADS, 1, 1);
      boolean isOdd = number == 10;
      chosen.add(client.call(_ -> isOdd ? ids.load(id, rows) : ids.load(rows)).result().loadId());
    }
    restore(scene.copyDisks());

    assertThat(chosen.get(20)).startsWith("after-20-");
    for (int number = 1; number <= LOADS; number++) {
      String id = chosen.get(number - 1);
      assertThat(client.<Loaded>call(_ -> ids.load(id, new Strings())).result().version())
          .isEqualTo(number);
    }
  }

  @Test
  void aVoterThatIsBehindHasTheFilesBeforeItTakesTheSnapshot() {
    scene.host(2).losePower();
    loadAndDecodeAll();
    scene.host(2).startIfDown();
    scene.awaitStatus(status -> status.problems().isEmpty());
    assertThat(sealedOn(scene.host(2)))
        .hasSizeGreaterThan(10)
        .isIn(sealedOn(scene.host(0)), sealedOn(scene.host(1)));
  }

  @Test
  void filesThatRotOnEachVoterInTurnAreCopiedFromTheOthers() {
    loadAndDecodeAll();
    for (Host host : cluster.hosts()) {
      List<String> files = sealedOn(host);
      for (int i = 1; i < files.size(); i++) {
        int at = 37 * i % host.drive().size(files.get(i));
        host.drive()
            .damage(
                files.get(i),
                new Damage(Damage.Shape.values()[i % Damage.Shape.values().length], at, at + 20));
      }
      host.drive().loseFile(files.getFirst());
      client.call(_ -> ids.verify(LOADS));
      scene.awaitStatus(status -> status.problems().isEmpty());
    }
    restore(scene.copyDisks());
    loadAndDecodeAll();
  }

  @Test
  void aFileThatNoVoterHasIsToldOfUntilItIsPutBack() {
    loadAndDecodeAll();
    List<Drive.Image> whole = scene.copyDisks();
    String file = sealedOn(scene.host(0)).getFirst();
    cluster.hosts().forEach(host -> host.drive().loseFile(file));
    restore(scene.copyDisks());
    scene.awaitStatus(
        status -> status.problems().toString().contains(file.replace(Host.CATALOG, "")));
    assertThat(load(LOADS + 1).codes().get(0)).isEqualTo(LOADS + 1);

    Drive.Image now = scene.host(0).drive().imageAfterPowerLoss();
    now.files().put(file, whole.getFirst().files().get(file));
    scene.host(0).stopWith(now);
    scene.host(0).startIfDown();
    scene.awaitStatus(status -> status.problems().isEmpty());
    loadAndDecodeAll();
  }

  @Test
  void aDroppedDictionarysFilesGoWithTheNextSnapshot() {
    loadAndDecodeAll();
    List<String> files = sealedOn(scene.host(0));
    create("other");
    call(it -> it.drop(IDS));
    IntStream.range(0, 20).forEach(number -> load("other", "value-" + number));
    scene.world.runFor(A_WHILE);
    assertThat(sealedOn(scene.host(0))).isNotEmpty().doesNotContainAnyElementsOf(files);
  }

  @Test
  void aVoterGivesUpALostFileThatTheOthersNoLongerNeed() {
    loadAndDecodeAll();
    String file = sealedOn(scene.host(0)).getFirst();
    create("other");
    call(it -> it.drop(IDS));
    for (Host host : List.of(scene.host(1), scene.host(2))) {
      makeItTakeASnapshot(host);
      assertThat(sealedOn(host)).doesNotContain(file);
    }
    assertThat(sealedOn(scene.host(0))).contains(file);

    scene.host(0).drive().loseFile(file);
    call(it -> it.dictionary("other").verify(0));
    scene.world.runFor(A_WHILE);
    assertThat(call(it -> it.dictionary("other").verify(0)).problems()).isEmpty();
    scene.awaitStatus(status -> status.problems().isEmpty());
  }

  private void makeItTakeASnapshot(Host host) {
    host.drive().names().stream()
        .filter(name -> name.contains("snapshot-"))
        .toList()
        .forEach(host.drive()::loseFile);
    call(it -> it.dictionary("other").verify(0));
    scene.world.runFor(A_WHILE);
  }
}
