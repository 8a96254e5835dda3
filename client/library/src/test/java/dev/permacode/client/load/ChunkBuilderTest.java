package dev.permacode.client.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Keys;
import dev.permacode.core.strings.Shapes;
import dev.permacode.core.strings.Strings;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ChunkBuilderTest {
  /** Chunks of one length share their offsets, so all are read only after the last is made. */
  @Test
  void everyRowKeepsItsValueWhateverTheLengthsOfThisChunkAndOthers() {
    Random random = new Random(1);
    Shapes shapes = Shapes.learn(Strings.of(values(random, 100, 8, false)), 100);
    ChunkBuilder builder = new ChunkBuilder(new KeyedHash(1, 64), shapes, 2, 8, 4096, 1 << 20);
    List<List<String>> added = new ArrayList<>();
    List<Chunk.Contents> chunks = new ArrayList<>();
    for (int chunk = 0; chunk < 200; chunk++) {
      List<String> values =
          values(random, 1 + random.nextInt(3000), 4 * random.nextInt(4), random.nextInt(3) == 0);
      Strings batch = Strings.of(values);
      for (int row = 0; row < batch.count(); ) {
        row = builder.add(batch, row);
      }
      added.add(values);
      chunks.add(builder.take());
    }

    for (int chunk = 0; chunk < chunks.size(); chunk++) {
      Strings stored = new Strings();
      new Keys(shapes, chunks.get(chunk).keys()).unpack(stored);
      List<String> rows = new ArrayList<>();
      for (int slot : chunks.get(chunk).slotOfRow()) {
        rows.add(slot == Chunk.NULL_ROW ? null : stored.text(slot));
      }
      assertThat(rows).isEqualTo(added.get(chunk));
    }
  }

  private static List<String> values(Random random, int count, int length, boolean oneOdd) {
    List<String> values = new ArrayList<>();
    for (int row = 0; row < count; row++) {
      values.add(
          "%016x".formatted(new Random(random.nextInt(2000)).nextLong()).substring(0, length));
    }
    if (oneOdd) {
      values.set(random.nextInt(count), random.nextBoolean() ? null : "of another length");
    }
    return values;
  }
}
