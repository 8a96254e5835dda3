package dev.permacode.cli;

import dev.permacode.client.load.WaveRehearsal;
import dev.permacode.core.Digests;
import dev.permacode.core.env.Budget;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Spool;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Spelling;
import dev.permacode.core.values.SpellingScan;
import dev.permacode.core.values.Spellings;
import dev.permacode.core.values.Twins;
import dev.permacode.formats.parquet.PageRehearsal;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.LongSupplier;
import org.xerial.snappy.SnappyError;

/**
 * Has a load's loops compiled on the cores that idle while a command starts. Until a loop is
 * compiled, every thread in it writes to one counter, and 32 are then slower than one. See
 * journal/start-up.md.
 */
final class HeadStart {
  static final int ROWS = 2048;
  private static final int ROUNDS = 300;

  /** One row in so many repeats another. */
  private static final int REPEATS = 5;

  private HeadStart() {}

  static void begin() {
    Scheduler threads = new SystemScheduler();
    threads.execute(OutputFolder::prepareJson);
    threads.execute(() -> stages(threads).forEach(stage -> threads.execute(() -> repeat(stage))));
  }

  private static void repeat(List<LongSupplier> kinds) {
    for (int round = 0; round < ROUNDS; round++) {
      var _ = kinds.get(round % kinds.size()).getAsLong();
    }
  }

  /**
   * Each stage has a step for ids of one shape, and one for a mixture, since a branch that is first
   * taken later throws the compiled code away. A step returns how many rows it took.
   */
  static List<List<LongSupplier>> stages(Scheduler scheduler) {
    Strings even = rows(1);
    Strings mixed = rows(4);
    List<List<LongSupplier>> stages = new ArrayList<>();
    stages.add(List.of(waveOf(scheduler, even), waveOf(scheduler, mixed)));
    stages.add(List.of(() -> scan(even)));
    try {
      PageRehearsal ofEven = new PageRehearsal(even);
      PageRehearsal ofMixed = new PageRehearsal(mixed);
      stages.add(List.of(() -> ofEven.read().count(), () -> ofMixed.read().count()));
      stages.add(List.of(ofEven::write));
    } catch (IOException | SnappyError | LinkageError noSnappy) {
      // The load says so, if it needs the library.
    }
    return stages;
  }

  private static LongSupplier waveOf(Scheduler scheduler, Strings rows) {
    WaveRehearsal wave = new WaveRehearsal(rows);
    LocalDisk unused = new LocalDisk(Path.of(""));
    return () -> {
      try (Spool spool = new Spool(scheduler, unused, new Budget(Long.MAX_VALUE))) {
        return wave.run(scheduler, spool);
      }
    };
  }

  private static long scan(Strings rows) {
    List<Spelling> found = new ArrayList<>();
    new SpellingScan().scan(rows, (spelling, _) -> found.add(spelling));
    new Twins(Spellings.NONE.plus(found), cells -> new Codes(new long[cells.count()]))
        .scan(rows, (spelling, _) -> found.add(spelling));
    return rows.count();
  }

  private static Strings rows(int kinds) {
    Strings rows = new Strings();
    for (int row = 0; row < ROWS; row++) {
      int user = row % REPEATS == 0 ? row % 100 : row;
      long bits = Digests.mix(user + 1);
      rows.add(
          switch (user % kinds) {
            case 0 -> randomUuid(bits).toString();
            case 1 -> Long.toString(bits >>> (1 + user % 23));
            case 2 -> Long.toString(bits, Character.MAX_RADIX) + "@example.org";
            default -> "\u00e9".repeat(user % 40);
          });
    }
    return rows;
  }

  private static UUID randomUuid(long bits) {
    return new UUID((bits & ~0xF000L) | 0x4000L, Digests.mix(bits) >>> 2 | Long.MIN_VALUE);
  }
}
