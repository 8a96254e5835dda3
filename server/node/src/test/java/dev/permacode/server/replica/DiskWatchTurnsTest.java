package dev.permacode.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.Disk;
import dev.permacode.testkit.InlineScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DiskWatchTurnsTest {
  private final InlineScheduler scheduler = new InlineScheduler(1);
  private final DiskWatch watch = new DiskWatch(scheduler);
  private final List<Boolean> hung = new ArrayList<>();

  private record SyncsInTurn(Disk.Turns turns, Runnable write) implements Disk.File {
    @Override
    public void sync() {
      turns.take(write);
    }

    @Override
    public long size() {
      return 0;
    }

    @Override
    public void read(long position, byte[] into, int offset, int length) {}

    @Override
    public void write(long position, byte[] from, int offset, int length) {}

    @Override
    public void close() {}
  }

  private void passAMinute() {
    scheduler.sleep(Duration.ofMinutes(1));
    hung.add(watch.hangs());
  }

  @Test
  void aLongWriteIsAHangButALongWaitForItsTurnIsNot() {
    Disk.Turns late =
        write -> {
          passAMinute();
          write.run();
          passAMinute();
        };
    watch.watched(late, turns -> new SyncsInTurn(turns, this::passAMinute)).sync();
    assertThat(hung).containsExactly(false, true, false);
  }
}
