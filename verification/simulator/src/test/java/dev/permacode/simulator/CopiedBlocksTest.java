package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.core.Bytes;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A merge that copies whole blocks is checked against a second reading of them (R4). */
class CopiedBlocksTest {
  private static final int STRINGS = 4200;
  private static final int VERSIONS = 8;

  /** CRC32C's polynomial. It stands for a change before the page's checksum was made. */
  private static final long UNSEEN_CHANGE = 0x1_05EC_76F1L;

  /** Among the keys of a slab's first block. */
  private static final int IN_FOURTH_PAGE = 3 * 516 + 100;

  private final Scene scene = new Scene(1, 3, 1, 1 << 30);
  private final Scene.Client client = scene.new Client();
  private final Dictionary ids = client.open();
  private int flips;

  private static Strings version(int number) {
    return Strings.of(
        IntStream.range(0, STRINGS).mapToObj(i -> "id-" + number + (10_000 + i)).toList());
  }

  private void spoilFirstMergeOn(Host host) {
    boolean[] done = {false};
    host.drive()
        .inMemory(
            (operation, bytes, offset, length) -> {
              if (!done[0] && operation.equals("write") && isMerged(length)) {
                int at = offset + IN_FOURTH_PAGE;
                Bytes.setLong(bytes, at, Bytes.getLong(bytes, at) ^ UNSEEN_CHANGE);
                done[0] = true;
                flips++;
              }
            });
  }

  private static boolean isMerged(int length) {
    return length % 516 == 0 && length > 2 * STRINGS * VERSIONS;
  }

  @Test
  void aBlockThatChangesOnItsWayIsNotKept() {
    scene.cluster.hosts().forEach(this::spoilFirstMergeOn);
    List<Codes> codes = new ArrayList<>();
    for (int number = 0; number < VERSIONS; number++) {
      Strings strings = version(number);
      codes.add(client.call(_ -> ids.load(strings)).codes());
    }
    scene.world.runFor(Duration.ofSeconds(20));

    assertThat(flips).isEqualTo(3);
    scene.cluster.hosts().forEach(host -> assertThat(host.drive().packs()).hasSize(1));
    assertThat(client.call(_ -> ids.load(version(0))).codes().array())
        .isEqualTo(codes.getFirst().array());
    assertThat(client.call(_ -> ids.verify(3)).problems()).isEmpty();
  }
}
