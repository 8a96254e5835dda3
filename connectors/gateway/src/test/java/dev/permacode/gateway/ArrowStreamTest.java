package dev.permacode.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Strings;
import dev.permacode.gateway.arrow.ColumnReader;
import dev.permacode.gateway.arrow.ColumnWriter;
import dev.permacode.gateway.arrow.IpcMessage;
import dev.permacode.gateway.service.UnfitCells;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What no stock client would send. FlightTest checks the reader and writer against pyarrow. */
final class ArrowStreamTest {
  private final Random random = new Random(1);

  @Test
  void aDamagedStreamIsReadOrRefused() {
    int refused = 0;
    for (int trial = 0; trial < 20_000; trial++) {
      List<String> values =
          Stream.generate(() -> random.nextInt(4) == 0 ? null : "x".repeat(random.nextInt(20)))
              .limit(1 + random.nextInt(20))
              .toList();
      List<IpcMessage> stream =
          List.of(
              ColumnWriter.valueSchema(false, Map.of()), ColumnWriter.batch(Strings.of(values)));
      assertThat(read(stream)).isEqualTo(values);
      for (int i = random.nextInt(3); i >= 0; i--) {
        IpcMessage message = stream.get(random.nextInt(2));
        damage(
            message.body().hasRemaining() && random.nextBoolean()
                ? message.body()
                : message.header());
      }
      try {
        read(stream);
      } catch (PermacodeException e) {
        assertThat(e.kind()).isEqualTo(PermacodeException.Kind.INVALID);
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(5000);
  }

  private void damage(ByteBuffer bytes) {
    bytes.put(bytes.position() + random.nextInt(bytes.remaining()), (byte) random.nextInt());
  }

  private static List<String> read(List<IpcMessage> stream) {
    var left = new ArrayDeque<IpcMessage>();
    stream.forEach(sent -> left.add(new IpcMessage(sent.header().duplicate(), sent.body())));
    ColumnReader reader =
        new ColumnReader(List.of(left::poll), 1 << 20, _ -> {}, new UnfitCells(false));
    List<String> values = new ArrayList<>();
    Strings run = new Strings();
    // Damage may make it a column of nulls, which can be of any length.
    while (values.size() < 1000 && reader.readValues(run)) {
      for (int row = 0; row < run.count(); row++) {
        values.add(run.text(row));
      }
    }
    return values;
  }
}
