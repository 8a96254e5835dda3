package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.RowStream;
import dev.permacode.core.strings.Strings;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Segments that are large enough to come with a draft of their index, as no seed's are. */
class DraftTest {
  private final Scene scene = new Scene(1, 3, 1, 1 << 30);
  private final Scene.Client client = scene.new Client();
  private final Dictionary ids = client.open();

  private static Strings first(int count) {
    return Strings.of(IntStream.range(0, count).mapToObj(i -> "id-" + i).toList());
  }

  @Test
  void stringsKeepTheirCodesWhenLargeLoadsOverlap() {
    Load late = client.call(_ -> ids.begin(LoadOptions.defaults()));
    client.call(_ -> ids.load(first(10)));
    client.call(
        _ -> {
          try (late) {
            RowStream stream = late.newStream();
            stream.add(first(2000));
            stream.end();
            return late.commit();
          }
        });
    for (int count : new int[] {4000, 4000}) {
      scene.world.runFor(Duration.ofSeconds(12));
      long[] codes = client.call(_ -> ids.load(first(count))).codes().array();
      assertThat(codes).doesNotHaveDuplicates();
      long size = client.call(_ -> ids.latest().size());
      assertThat(size).isEqualTo(count);
    }
    assertThat(client.call(_ -> ids.verify(3)).problems()).isEmpty();
  }
}
