package dev.permacode.core.env;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.PermacodeException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolTest {
  private static final long BUDGET = 10_000;

  @TempDir Path folder;

  private static int[] array(int seed) {
    return new Random(seed).ints(seed % 500).toArray();
  }

  @Test
  void arraysPastTheBudgetComeBackFromAFileThatLeavesNoTrace() {
    Budget free = new Budget(BUDGET);
    Spool spool = new Spool(new SystemScheduler(), new LocalDisk(folder), free);
    List<Supplier<int[]>> kept =
        IntStream.range(0, 1000).parallel().mapToObj(seed -> spool.keep(array(seed))).toList();

    assertThat(free.freeBytes()).isBetween(0L, BUDGET / 2);
    assertThat(folder).isEmptyDirectory();
    IntStream.range(0, 1000).forEach(i -> assertThat(kept.get(i).get()).isEqualTo(array(i)));

    spool.close();
    assertThat(free.freeBytes()).isEqualTo(BUDGET);
    assertThatThrownBy(() -> spool.keep(new byte[1])).isInstanceOf(PermacodeException.class);
  }
}
