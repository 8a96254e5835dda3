package dev.permacode.formats.bitmap;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.formats.Source;
import dev.permacode.store.LocalFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SmallCellsTest {
  @Test
  void aLargeCellIsTakenOnlyIfItIsSparse() {
    Random random = new Random(1);
    SmallCells small = new SmallCells();
    long[] sparse = random.longs(100_000, 0, 1L << 38).sorted().distinct().toArray();
    // The last has one container of bits among many of one member.
    long[] mixed =
        LongStream.concat(LongStream.range(0, 5000), LongStream.range(1, 9000).map(it -> it << 16))
            .toArray();
    for (long[] members : List.of(random.longs(3000, 0, 1 << 20).toArray(), mixed)) {
      byte[] cell = BitmapFormat.writeCell(Bitmap.of(members), 1);
      assertThat(small.add(cell, 0, cell.length)).isNegative();
    }
    byte[] cell = BitmapFormat.writeCell(Bitmap.of(sparse.clone()), 1);
    assertThat(small.add(cell, 0, cell.length)).isEqualTo(sparse[sparse.length - 1]);
    assertThat(small.isFull()).isFalse();
    assertThat(small.take().members().toArray()).isEqualTo(sparse);
  }

  /** Whatever it takes, the full reader reads alike. */
  @Test
  void itTakesOurCellsAndNoDamagedOne(@TempDir Path folder) throws IOException {
    Random random = new Random(1);
    Source table = new Source(new LocalFile(Files.createFile(folder.resolve("cells"))), "cells");
    SmallCells small = new SmallCells();
    for (int round = 0; round < 20_000; round++) {
      long[] members = random.longs(random.nextInt(30), 0, 1L << random.nextInt(4, 36)).toArray();
      byte[] cell = BitmapFormat.writeCell(Bitmap.of(members), random.nextInt(2));
      boolean isDamaged = random.nextBoolean();
      if (isDamaged) {
        cell[random.nextInt(cell.length)] ^= (byte) (1 << random.nextInt(8));
        cell = random.nextInt(4) == 0 ? Arrays.copyOf(cell, random.nextInt(cell.length)) : cell;
      }

      long highest = small.add(cell, 0, cell.length);

      if (highest < 0) {
        assertThat(isDamaged).isTrue();
        assertThat(small.size()).isZero();
      } else {
        Bitmap whole = Objects.requireNonNull(BitmapFormat.readCell(ByteBuffer.wrap(cell), table));
        assertThat(small.take().members().toArray()).isEqualTo(whole.members().toArray());
        assertThat(highest).isEqualTo(whole.isEmpty() ? 0 : whole.last());
      }
    }
  }
}
