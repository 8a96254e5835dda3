package dev.permacode.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.core.Bytes;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Host;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No search follows the offer's, so a miss must reach its segment unchanged (R4). */
class ChangedCandidateTest {
  /** Too long for these nodes to keep in memory. */
  private static final String TAIL = "x".repeat(3000);

  /** CRC32C's polynomial. It stands for a change before the spool's checksum was made. */
  private static final long UNSEEN_CHANGE = 0x1_05EC_76F1L;

  private final Scene scene = new Scene(1, 3, 1, 2048);
  private final Scene.Client client = scene.new Client();
  private final Dictionary ids = client.open();
  private int flips;

  @Test
  void aSpooledMissThatHasChangedIsNotStaged() {

    for (Host host : scene.cluster.hosts()) {
      host.drive()
          .inMemory(
              (operation, bytes, offset, length) -> {
                int at = new String(bytes, offset, length, ISO_8859_1).indexOf("apple-C");
                if (flips == 0 && operation.equals("write") && at >= 0) {
                  Bytes.setLong(
                      bytes, offset + at, Bytes.getLong(bytes, offset + at) ^ UNSEEN_CHANGE);
                  flips++;
                }
              });
    }
    Codes codes = client.call(_ -> ids.load(Strings.of(List.of("apple-C" + TAIL)))).codes();
    assertThat(flips).isOne();
    assertThat(client.call(_ -> ids.latest().decode(codes)).text(0)).isEqualTo("apple-C" + TAIL);
  }
}
