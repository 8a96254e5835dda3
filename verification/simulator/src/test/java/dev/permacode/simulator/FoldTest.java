package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.core.Bytes;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.cluster.Settings;
import dev.permacode.simulator.world.Damage;
import dev.permacode.simulator.world.DiskError;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.storage.index.IndexFile;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A shard with an old level, whose strings must keep their codes whatever befalls that (R4). */
class FoldTest {
  private static final int CHECKED_BYTES = 508;
  private static final int STRINGS = 20;
  private static final int SLICES = 4;
  private static final int OUTLINES = 2;
  private static final Duration UNTIL_FOLDED = Duration.ofSeconds(15);
  private static final Duration NEVER = Duration.ofDays(1);

  /** A hash seed for which slices have up to 8 entries. */
  private static final long TINY_SLICES = 1L << 57;

  private final Scene scene =
      new Scene(1, new Settings(3, 3, 1, 3, TINY_SLICES, 64, 1, 64 << 20, NEVER, NEVER, NEVER));
  private final Scene.Client client = scene.new Client();
  private final Dictionary ids = client.open();
  private int flips;

  private long[] load(int count) {
    List<String> values = IntStream.range(0, count).mapToObj(i -> "id-" + i).toList();
    return client.call(_ -> ids.load(Strings.of(values))).codes().array();
  }

  private long[] loadAndFold(int count) {
    long[] codes = load(count);
    scene.world.runFor(UNTIL_FOLDED);
    return codes;
  }

  private static List<String> indexFiles(Host host) {
    return host.drive().names().stream().filter(name -> name.contains(IndexFile.SUFFIX)).toList();
  }

  private static boolean isFirstSlicePage(byte[] bytes, int page) {
    return Bytes.getLong(bytes, page) == -1L << 32
        && (Bytes.getInt(bytes, page + 12) & 0xFFFF) < STRINGS;
  }

  /** The outline's one stretch ends at the shard's last string. */
  private static boolean isPageOfStretches(byte[] bytes, int page) {
    return Bytes.getLong(bytes, page) == STRINGS && Bytes.getLong(bytes, page + 16) == 0;
  }

  /**
   * Clears the first set bit from a byte on, in the chosen pages that each host reads or writes.
   */
  private void flipOnEachHost(
      String chosen,
      int times,
      BiPredicate<byte[], Integer> isChosen,
      int at,
      boolean underChecksum) {
    for (Host host : scene.cluster.hosts()) {
      int[] left = {times};
      host.drive()
          .inMemory(
              (operation, bytes, offset, length) -> {
                for (int page = offset; page + 512 <= offset + length; page += 512) {
                  if (left[0] > 0 && operation.equals(chosen) && isChosen.test(bytes, page)) {
                    left[0]--;
                    flip(bytes, page, at, underChecksum);
                  }
                }
              });
    }
  }

  private void flip(byte[] bytes, int page, int at, boolean underChecksum) {
    int before = Bytes.checksum(bytes, page, CHECKED_BYTES);
    long word = Bytes.getLong(bytes, page + at);
    Bytes.setLong(bytes, page + at, word & (word - 1));
    int change = underChecksum ? before ^ Bytes.checksum(bytes, page, CHECKED_BYTES) : 0;
    Bytes.setInt(bytes, page + CHECKED_BYTES, Bytes.getInt(bytes, page + CHECKED_BYTES) ^ change);
    flips++;
  }

  /** A slice's first page speaks for the fingerprints from 0, which no outline's first word is. */
  private void restartEachWithoutASlice() {
    for (Host host : scene.cluster.hosts()) {
      host.process().kill();
      indexFiles(host).stream()
          .filter(name -> Bytes.getInt(host.drive().bytesOf(name), 0) == 0)
          .limit(1)
          .forEach(host.drive()::loseFile);
      host.startIfDown();
    }
    scene.world.runFor(UNTIL_FOLDED);
  }

  /** It hears of each host's operations on index files, before they happen. */
  private void beforeIndexOperations(BiConsumer<Host, String> watcher) {
    scene.cluster.observe(
        new Observer() {
          @Override
          public void disk(SimProcess process, String operation, String file) {
            if (file.contains(IndexFile.SUFFIX)) {
              watcher.accept(scene.cluster.host(process.name()).orElseThrow(), operation);
            }
          }
        });
  }

  @Test
  void foldsLeaveEachNodeOneLevel() {
    long[] first = loadAndFold(STRINGS);
    assertThat(scene.cluster.hosts())
        .allMatch(host -> indexFiles(host).size() == SLICES + OUTLINES);
    long[] second = loadAndFold(STRINGS + 8);
    assertThat(scene.cluster.hosts())
        .allMatch(host -> indexFiles(host).size() == SLICES + OUTLINES);
    long[] third = loadAndFold(3 * STRINGS);
    List<String> files = indexFiles(scene.host(0));
    assertThat(files).hasSize(2 * SLICES + OUTLINES);
    assertThat(loadAndFold(3 * STRINGS)).isEqualTo(third).startsWith(second).startsWith(first);
    assertThat(indexFiles(scene.host(0))).isEqualTo(files);
  }

  @Test
  void powerFailsOnEveryNodeAtEachOperationOfAFold() {
    int operation = 0;
    while (new FoldTest().survivesAPowerLossAt(operation)) {
      operation++;
    }
    assertThat(operation).isGreaterThan(5 * SLICES);
  }

  /** Returns whether a second fold has so many operations that change its files. */
  private boolean survivesAPowerLossAt(int chosen) {
    loadAndFold(STRINGS);
    int[] left = {chosen};
    beforeIndexOperations(
        (host, operation) -> {
          boolean changes =
              List.of("create", "write", "sync", "rename", "delete").contains(operation);
          if (host.equals(scene.host(0)) && changes && left[0]-- == 0) {
            scene.cluster.hosts().forEach(Host::losePower);
            scene.world.after(
                Duration.ofMillis(10), () -> scene.cluster.hosts().forEach(Host::startIfDown));
          }
        });
    long[] codes = loadAndFold(STRINGS + 8);
    scene.awaitStatus(ClusterStatus::ready);
    assertThat(loadAndFold(STRINGS + 8)).isEqualTo(codes);
    assertThat(scene.cluster.hosts())
        .allMatch(host -> indexFiles(host).size() == SLICES + OUTLINES);
    return left[0] < 0;
  }

  @Test
  void aBitFlipsAsTheOutlineIsWritten() {
    flipOnEachHost("write", 1, FoldTest::isPageOfStretches, 0, true);
    long[] codes = loadAndFold(STRINGS);
    assertThat(load(STRINGS)).isEqualTo(codes);
    assertThat(flips).isEqualTo(3);
  }

  @Test
  void bothSearchesWouldReadOneBadPageOfTheOutline() {
    long[] codes = loadAndFold(STRINGS);
    flipOnEachHost("read", Integer.MAX_VALUE, FoldTest::isPageOfStretches, 0, false);
    assertThat(load(STRINGS)).isEqualTo(codes);
    assertThat(flips).isPositive();
  }

  @Test
  void aBitFlipsInOneSearchOfASlice() {
    long[] codes = loadAndFold(STRINGS);
    flipOnEachHost("read", 1, FoldTest::isFirstSlicePage, 20, true);
    assertThat(load(STRINGS)).isEqualTo(codes);
    assertThat(flips).isPositive();
  }

  @Test
  void aLoadIsSearchedInSeveralTurns() {
    long[] first = loadAndFold(400);
    long[] second = load(1200);
    assertThat(second).startsWith(first).doesNotHaveDuplicates();
    assertThat(loadAndFold(1200)).isEqualTo(second);
  }

  @Test
  void aLostSliceIsRebuiltAlone() {
    long[] codes = loadAndFold(700);
    List<String> before = indexFiles(scene.host(0));
    restartEachWithoutASlice();
    assertThat(load(700)).isEqualTo(codes);
    assertThat(indexFiles(scene.host(0)))
        .hasSameSizeAs(before)
        .filteredOn(before::contains)
        .hasSize(before.size() - 1);
  }

  private void spoilSlices(Host host, List<String> files) {
    for (String name : files) {
      if (Bytes.getInt(host.drive().bytesOf(name), 0) == 0) {
        host.drive().damage(name, new Damage(Damage.Shape.BIT_FLIPS, 20, 21));
        flips++;
      }
    }
    host.drive().flipCachedBits(100);
  }

  @Test
  void aFoldMeetsBadSlices() {
    long[] first = loadAndFold(STRINGS);
    Map<Host, List<String>> older = new HashMap<>();
    scene.cluster.hosts().forEach(host -> older.put(host, indexFiles(host)));
    beforeIndexOperations(
        (host, operation) -> {
          if (operation.equals("create")) {
            Optional.ofNullable(older.remove(host)).ifPresent(files -> spoilSlices(host, files));
          }
        });
    long[] second = loadAndFold(STRINGS + 8);
    assertThat(flips).isEqualTo(3 * SLICES);
    for (Host host : scene.cluster.hosts()) {
      assertThat(indexFiles(host)).hasSize(SLICES + OUTLINES);
      host.process().kill();
      assertThat(load(STRINGS + 8)).isEqualTo(second).startsWith(first);
      host.startIfDown();
      scene.awaitStatus(ClusterStatus::ready);
    }
  }

  @Test
  void aLostSliceThatHasNoRoomProvesNoMiss() {
    long[] codes = loadAndFold(STRINGS);
    beforeIndexOperations(
        (host, operation) -> {
          if (operation.equals("create")) {
            host.drive().failNext(DiskError.NO_ROOM);
          }
        });
    restartEachWithoutASlice();
    assertThat(load(STRINGS)).isEqualTo(codes);
    assertThat(indexFiles(scene.host(0))).hasSize(SLICES + OUTLINES - 1);
  }
}
