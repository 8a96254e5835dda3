package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.core.Bytes;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Damage;
import dev.permacode.simulator.world.Drive;
import dev.permacode.storage.index.IndexFile;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A dictionary of one string, which must keep its code whatever its index says (R4). */
class WrongIndexTest {
  private static final int CHECKED_BYTES = 508;
  private static final Duration UNTIL_SAVED = Duration.ofSeconds(12);

  private final Scene scene = new Scene(1, 3, 1, 64 << 20);
  private final Scene.Client client = scene.new Client();
  private final Dictionary ids = client.open();
  private int flips;

  private long load(String value) {
    long code = client.call(_ -> ids.load(Strings.of(List.of(value)))).codes().get(0);
    scene.world.runFor(UNTIL_SAVED);
    return code;
  }

  /** Changes the fingerprint, if this is the page of a run of one entry. */
  private boolean flip(byte[] bytes, int page, boolean underChecksum) {
    if (Bytes.getLong(bytes, page) != -1L << 32 || Bytes.getInt(bytes, page + 12) != 0x10001) {
      return false;
    }
    int before = Bytes.checksum(bytes, page, CHECKED_BYTES);
    bytes[page + 18] ^= 1;
    int change = underChecksum ? before ^ Bytes.checksum(bytes, page, CHECKED_BYTES) : 0;
    Bytes.setInt(bytes, page + CHECKED_BYTES, Bytes.getInt(bytes, page + CHECKED_BYTES) ^ change);
    flips++;
    return true;
  }

  private void flipOnEachHost(String chosen, int times, boolean underChecksum) {
    for (Host host : scene.cluster.hosts()) {
      int[] left = {times};
      host.drive()
          .inMemory(
              (operation, bytes, offset, length) -> {
                if (left[0] > 0 && operation.equals(chosen) && length >= 512) {
                  left[0] -= flip(bytes, offset, underChecksum) ? 1 : 0;
                }
              });
    }
  }

  private static String indexOf(Host host) {
    return host.drive().names().stream()
        .filter(name -> name.endsWith(IndexFile.SUFFIX))
        .findAny()
        .orElseThrow();
  }

  private static byte[] bytesOfIndex(Host host) {
    return Objects.requireNonNull(host.drive().currentImage().files().get(indexOf(host))).clone();
  }

  private void restartWithIndex(Host host, String name, byte[] bytes) {
    Drive.Image image = host.drive().currentImage();
    SortedMap<String, byte[]> files = new TreeMap<>(image.files());
    files.remove(indexOf(host));
    files.put(name, bytes);
    host.stopWith(new Drive.Image(files, image.births()));
    host.startIfDown();
    scene.world.runFor(UNTIL_SAVED);
    scene.awaitStatus(ClusterStatus::ready);
  }

  @Test
  void aBitFlipsAsItIsWritten() {
    flipOnEachHost("write", 1, true);
    assertThat(load("apple")).isOne();
    assertThat(load("apple")).isOne();
    assertThat(flips).isEqualTo(3);
  }

  @Test
  void aBitFlipsInOneSearch() {
    assertThat(load("apple")).isOne();
    flipOnEachHost("read", 1, true);
    assertThat(load("apple")).isOne();
    assertThat(flips).isPositive();
  }

  @Test
  void bothSearchesWouldReadOneBadPage() {
    assertThat(load("apple")).isOne();
    flipOnEachHost("read", Integer.MAX_VALUE, false);
    assertThat(load("apple")).isOne();
    assertThat(flips).isPositive();
  }

  @Test
  void theSameFlipInBothSearchesAfterItsChecksumIsNotCaught() {
    assertThat(load("apple")).isOne();
    flipOnEachHost("read", Integer.MAX_VALUE, true);

    assertThat(load("apple")).isEqualTo(2);
  }

  @Test
  void everyStoredCopyIsWrongUnderItsChecksum() {
    assertThat(load("apple")).isOne();
    for (Host host : scene.cluster.hosts()) {
      byte[] bytes = bytesOfIndex(host);
      assertThat(flip(bytes, 0, true)).isTrue();
      restartWithIndex(host, indexOf(host), bytes);
    }
    assertThat(load("apple")).isOne();
  }

  @Test
  void everyStoredCopyIsOfAnotherHistory() {
    WrongIndexTest other = new WrongIndexTest();
    assertThat(other.load("pear")).isOne();
    Host source = other.scene.host(0);
    assertThat(load("apple")).isOne();
    assertThat(indexOf(source)).startsWith(indexOf(scene.host(0)).substring(0, 16));
    scene
        .cluster
        .hosts()
        .forEach(host -> restartWithIndex(host, indexOf(source), bytesOfIndex(source)));
    assertThat(load("apple")).isOne();
  }

  private long[] loadFirst(int count) {
    List<String> values = IntStream.range(0, count).mapToObj(i -> "id-" + i).toList();
    long[] codes = client.call(_ -> ids.load(Strings.of(values))).codes().array();
    scene.world.runFor(UNTIL_SAVED);
    return codes;
  }

  @Test
  void aBadRunIsRebuiltAndTheLaterOnesStay() {
    loadFirst(3000);
    List<String> oldest = scene.cluster.hosts().stream().map(WrongIndexTest::indexOf).toList();
    long[] codes = loadFirst(3100);
    List<String> later =
        scene.host(0).drive().names().stream()
            .filter(name -> name.endsWith(IndexFile.SUFFIX) && !oldest.contains(name))
            .toList();
    for (int node = 0; node < oldest.size(); node++) {
      Host host = scene.host(node);
      host.process().kill();
      host.drive().damage(oldest.get(node), new Damage(Damage.Shape.BIT_FLIPS, 18, 19));
      host.startIfDown();
    }
    scene.awaitStatus(ClusterStatus::ready);
    assertThat(loadFirst(3100)).isEqualTo(codes);
    assertThat(later).hasSize(1);
    assertThat(scene.host(0).drive().names()).containsAll(later).doesNotContain(oldest.getFirst());
  }

  @Test
  void aFileThatHasRottedOnTheDiskIsReplacedWhenTheFilesAreChecked() {
    assertThat(load("apple")).isOne();
    String rotten = indexOf(scene.host(0));
    scene.host(0).drive().damage(rotten, new Damage(Damage.Shape.BIT_FLIPS_ON_THE_DEVICE, 18, 19));
    assertThat(client.call(_ -> ids.verify(1)).problems()).isEmpty();
    scene.world.runFor(UNTIL_SAVED);
    assertThat(scene.host(0).drive().names())
        .doesNotContain(rotten)
        .contains(indexOf(scene.host(0)));
  }
}
