package dev.permacode.bench.dense;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.random.RandomGenerator;

/** The code of every 16th forged id, in a file. Only those ids return, so each can be checked. */
final class SampledCodes {
  private static final int EVERY = 16;

  private final Past past;

  /** Each id's place among the codes of its version. */
  private final MemorySegment places;

  SampledCodes(Path file, Past past) throws IOException {
    this.past = past;
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      long bytes = Math.ceilDiv(past.size(), EVERY) * Integer.BYTES;
      this.places = channel.map(FileChannel.MapMode.READ_WRITE, 0, bytes, Arena.ofAuto());
    }
  }

  void note(long id, int placeInVersion) {
    if (id % EVERY == 0) {
      places.setAtIndex(JAVA_INT, id / EVERY, placeInVersion);
    }
  }

  long codeOf(long id) {
    return id / past.each() * past.each() + 1 + places.getAtIndex(JAVA_INT, id / EVERY);
  }

  /** An id from any time. */
  long draw(RandomGenerator random) {
    return random.nextLong(past.size()) / EVERY * EVERY;
  }
}
