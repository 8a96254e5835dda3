package dev.permacode.faults.cluster;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Something that happens to one file, which a node may have open. */
public record Harm(String name, Action action) {
  private static final int PARTS = 4;

  /** Files begin with their labels, and end with their checksums and directories. */
  private static final int[] EDGES = {0, 4, 16, 64, 1024};

  public static final Harm REPLACED = new Harm("replaced by its first half", Harm::replace);
  static final Harm ANY_BIT = flip("anywhere", _ -> 0, used -> used);

  /** {@code used} leaves out a log's unused tail, which is zeros and most of the file. */
  interface Action {
    void befall(Path file, byte[] bytes, int used, RandomGenerator random) throws IOException;
  }

  private interface Place {
    int in(int used);
  }

  public static List<Harm> all() {
    Stream<Harm> parts =
        IntStream.range(0, PARTS)
            .mapToObj(
                i -> flip("in quarter " + (i + 1), n -> n * i / PARTS, n -> n * (i + 1) / PARTS));
    Stream<Harm> ends =
        IntStream.range(1, EDGES.length)
            .mapToObj(
                i ->
                    flip(
                        "up to " + EDGES[i] + " bytes from the end",
                        n -> n - EDGES[i],
                        n -> n - EDGES[i - 1]));
    Stream<Harm> others =
        Stream.of(
            flip("in the first 16 bytes", _ -> 0, _ -> 16),
            REPLACED,
            new Harm("replaced by a copy", (file, bytes, _, _) -> putInPlaceOf(file, bytes)),
            new Harm(
                "replaced by zeros",
                (file, bytes, _, _) -> putInPlaceOf(file, new byte[bytes.length])),
            new Harm("cut short", Harm::cutShort),
            new Harm("removed", (file, _, _, _) -> Files.delete(file)));
    return Stream.of(others, ends, parts).flatMap(some -> some).toList();
  }

  private static Harm flip(String where, Place from, Place to) {
    return new Harm(
        "a bit flips " + where,
        (file, bytes, used, random) -> {
          int start = Math.clamp(from.in(used), 0, used - 1);
          int at = random.nextInt(start, Math.clamp(to.in(used), start + 1, used));
          bytes[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
          try (FileChannel channel = FileChannel.open(file, WRITE)) {
            channel.write(ByteBuffer.wrap(bytes, at, 1), at);
          }
        });
  }

  private static void cutShort(Path file, byte[] bytes, int used, RandomGenerator random)
      throws IOException {
    try (FileChannel channel = FileChannel.open(file, WRITE)) {
      channel.truncate(random.nextInt(used));
    }
  }

  private static void replace(Path file, byte[] bytes, int used, RandomGenerator random)
      throws IOException {
    putInPlaceOf(file, Arrays.copyOf(bytes, used / 2));
  }

  /** As a copy or a restore does: whoever has the old file open still sees that. */
  private static void putInPlaceOf(Path file, byte[] bytes) throws IOException {
    Files.move(Files.write(file.resolveSibling(".copy"), bytes), file, ATOMIC_MOVE);
  }

  public void befall(Path file, RandomGenerator random) throws IOException {
    try {
      byte[] bytes = Files.readAllBytes(file);
      int used = bytes.length;
      while (used > 0 && bytes[used - 1] == 0) {
        used--;
      }
      if (used > 0) {
        action.befall(file, bytes, used, random);
      }
    } catch (NoSuchFileException mergedAway) {
      // There is nothing left of it to damage.
    }
  }
}
