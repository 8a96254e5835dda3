package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.world.DiskError;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.storage.StoredFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What status and upgrade say, held against what loads meet. */
class SignalsTest implements Observer {
  private final Scene scene = new Scene(1, 4, 4, 64 << 20);
  private final Scene.Client client = scene.new Client();
  private final Dictionary ids = client.open();
  private final Set<Host> unwritable = new HashSet<>();
  private boolean mended;

  @Override
  public void disk(SimProcess process, String operation, String file) {
    if (operation.equals("sync") && file.contains(StoredFile.SUFFIX)) {
      unwritable.stream()
          .filter(host -> host.process().equals(process))
          .forEach(host -> host.drive().failNext(DiskError.REFUSAL));
    }
  }

  private ClusterStatus status() {
    return client.call(Permacode::status);
  }

  @Test
  void nodesThatCannotWriteAreNamedUntilTheyCan() {
    scene.cluster.observe(this);
    // With two sound nodes left, the shards would move to them.
    unwritable.addAll(List.of(scene.host(1), scene.host(2), scene.host(3)));
    assertThat(scene.finish(client.start(_ -> scene.load(ids)))).isCompletedExceptionally();
    scene.world.runFor(Duration.ofSeconds(10));

    ClusterStatus status = status();
    assertThat(status.ready()).isFalse();
    assertThat(status.problems()).anyMatch(it -> it.startsWith("Node n1:7000: It can't write"));

    unwritable.clear();
    scene.awaitStatus(now -> now.ready() && now.problems().isEmpty());
    long version = client.call(_ -> scene.load(ids));
    assertThat(version).isOne();
  }

  private void leaveRoomFor(long bytes) {
    scene.cluster.hosts().forEach(host -> host.drive().leaveRoomFor(bytes));
  }

  private void loadTooMuch() {
    byte[] noise = new byte[45_000];
    Random random = new Random(1);
    List<String> rows = new ArrayList<>();
    while (rows.size() < 60) {
      random.nextBytes(noise);
      rows.add(Base64.getEncoder().encodeToString(noise));
    }
    assertThat(scene.finish(client.start(_ -> ids.load(Strings.of(rows)))).exceptionNow())
        .hasMessageContaining("no more room");
  }

  /** As on a real disk, where the files of a load that failed give their room back. */
  private void keepRoomFor(long bytes) {
    leaveRoomFor(bytes);
    scene.cluster.observe(
        new Observer() {
          @Override
          public void disk(SimProcess process, String operation, String file) {
            if (operation.equals("delete") && !mended) {
              scene.cluster.host(process.name()).ifPresent(it -> it.drive().leaveRoomFor(bytes));
            }
          }
        });
  }

  @Test
  void fullDisksThatRefusedALoadAreNamedUntilTheyHaveRoom() {
    keepRoomFor(200_000);
    loadTooMuch();
    scene.world.runFor(Duration.ofSeconds(10));

    assertThat(status().ready()).isFalse();
    assertThat(status().problems()).anyMatch(it -> it.startsWith("Node n1:7000: Its disk is full"));

    mended = true;
    scene.cluster.hosts().forEach(host -> host.drive().mend());
    scene.awaitStatus(now -> now.ready() && now.problems().isEmpty());
  }

  @Test
  void orUntilASmallerLoadHasFitted() {
    keepRoomFor(200_000);
    loadTooMuch();
    scene.awaitStatus(now -> !now.ready());

    client.call(_ -> scene.load(ids));

    scene.awaitStatus(now -> now.ready() && now.problems().isEmpty());
  }

  /** A quota too gives back the room of a load that failed. */
  private void keepQuotaAt(long bytes) {
    scene.cluster.hosts().forEach(host -> host.drive().allowOnly(bytes));
    keepRoomFor(bytes);
  }

  @Test
  void soAreThoseWhoseQuotaIsNearlyUsedUp() {
    keepQuotaAt(200_000);
    loadTooMuch();
    scene.world.runFor(Duration.ofSeconds(10));

    assertThat(status().ready()).isFalse();
    assertThat(status().problems()).anyMatch(it -> it.matches("Node n1:7000: .*quota.*"));

    mended = true;
    scene.cluster.hosts().forEach(host -> host.drive().mend());
    scene.awaitStatus(now -> now.ready() && now.problems().isEmpty());
  }

  @Test
  void aSmallLoadStillFitsUnderSuchAQuota() {
    keepQuotaAt(200_000);
    loadTooMuch();
    scene.awaitStatus(now -> !now.ready());

    client.call(_ -> scene.load(ids));

    scene.awaitStatus(now -> now.ready() && now.problems().isEmpty());
  }

  @Test
  void aLoadThatIsTooLargeForAQuotaWithRoomStopsNoOther() {
    keepQuotaAt(1_200_000);
    loadTooMuch();
    scene.world.runFor(Duration.ofSeconds(10));

    assertThat(status().ready()).isTrue();
  }

  @Test
  void aVoterWhoseCatalogDiskAloneIsDeadIsNamedAndCanBeDrained() {
    Host voter = scene.cluster.leader().orElseThrow();
    voter
        .drive()
        .beforeOperation(
            (_, file) -> {
              if (file.startsWith(Host.CATALOG)) {
                voter.drive().failNext(DiskError.REFUSAL);
              }
            });
    client.call(_ -> scene.load(ids));
    scene.awaitStatus(
        now ->
            now.problems()
                .toString()
                .contains(voter.address() + ": Its catalog has not caught up"));

    client.call(
        it -> {
          it.drain(voter.address());
          return true;
        });

    scene.awaitStatus(now -> now.problems().isEmpty());
    assertThat(status().nodes())
        .filteredOn(ClusterStatus.NodeStatus::voter)
        .hasSize(3)
        .noneMatch(node -> node.address().equals(voter.address().toString()));
  }

  @Test
  void aLoadThatIsTooLargeForDisksWithRoomStopsNoOther() {
    keepRoomFor(1_200_000);
    loadTooMuch();
    scene.world.runFor(Duration.ofSeconds(10));

    assertThat(status().ready()).isTrue();
  }

  @Test
  void disksWithNoRoomAtAllAreNamedBeforeAnyLoadFails() {
    client.call(_ -> scene.load(ids));
    scene.world.runFor(Duration.ofSeconds(10));
    assertThat(status().ready()).isTrue();

    scene.host(1).drive().leaveRoomFor(0);
    scene.host(2).drive().leaveRoomFor(0);
    scene.world.runFor(Duration.ofSeconds(10));

    assertThat(status().ready()).isFalse();
  }

  @Test
  void aLoadThatHasJustBegunIsNotSaidToLackAWriter() {
    LoadOptions half = LoadOptions.defaults().withId("hour").withPart(0, 2);
    Load _ = client.call(_ -> ids.begin(half));
    scene.awaitStatus(status -> !status.loads().isEmpty());
    assertThat(status().loads().getFirst().waitingFor()).isEmpty();

    scene.awaitStatus(status -> status.loads().getFirst().waitingFor().contains("part 1 of 2"));
  }

  @Test
  void upgradeWaitsForANodeThatIsAboutToAnswer() {
    scene.world.runFor(Duration.ofSeconds(20));
    Host late = scene.host(3);
    late.losePower();
    scene.awaitStatus(status -> !status.problems().isEmpty());
    scene.world.after(Duration.ofSeconds(2), late::startIfDown);

    assertThat(scene.finish(client.start(Permacode::upgrade))).isCompleted();
  }

  @Test
  void upgradeNamesANodeThatStaysDown() {
    scene.host(3).losePower();
    scene.awaitStatus(status -> !status.problems().isEmpty());

    assertThat(scene.finish(client.start(Permacode::upgrade)).exceptionNow())
        .hasMessageContainingAll("n3:7000", "drain");
  }
}
