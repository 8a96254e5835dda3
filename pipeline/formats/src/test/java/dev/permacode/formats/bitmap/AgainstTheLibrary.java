package dev.permacode.formats.bitmap;

import dev.permacode.formats.Source;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.roaringbitmap.FastAggregation;
import org.roaringbitmap.RoaringBitmap;

/**
 * Times our bitmaps against the RoaringBitmap library, which gets its quickest case: 32-bit sets,
 * and the best of its ways to merge. See journal/bitmap-tables.md. Run it with one processor.
 */
final class AgainstTheLibrary {
  private static final int DAYS = 30;
  private static final int RUNS = 7;
  private static final int NANOS_A_RUN = 100_000_000;
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

  /** The library's radix sort has a fixed cost, which fewer codes don't make up for. */
  private static final int MANY_CODES = 100_000;

  private static final Source TABLE = new Source(Path.of("pom.xml"));

  private AgainstTheLibrary() {}

  public static void main(String[] arguments) {
    for (long size : new long[] {50_000_000, 2_000_000_000}) {
      for (int members : new int[] {50, 5_000, 200_000}) {
        Random random = new Random(members);
        List<long[]> days =
            Stream.generate(() -> random.longs(members, 1, size).toArray()).limit(DAYS).toList();
        List<int[]> narrow =
            days.stream()
                .map(day -> LongStream.of(day).mapToInt(Math::toIntExact).toArray())
                .toList();
        List<byte[]> cells = narrow.stream().map(AgainstTheLibrary::theirCell).toList();
        System.out.printf("%,d codes a day, of %,d:", members, size);
        compare(
            "make",
            members,
            () ->
                days.stream()
                    .mapToLong(day -> BitmapFormat.ROARING.write(Bitmap.of(day.clone())).length)
                    .sum(),
            () -> narrow.stream().mapToLong(day -> theirCell(day).length).sum());
        compare(
            "union",
            members,
            () -> ours(cells).count(),
            () -> inPairs(cells).getLongCardinality(),
            () -> FastAggregation.or(theirs(cells)).getLongCardinality(),
            () -> FastAggregation.orCardinality(theirs(cells)));
        List<byte[]> early = cells.subList(0, DAYS / 2);
        List<byte[]> late = cells.subList(DAYS / 2, DAYS);
        compare(
            "retention",
            members,
            () -> ours(early).and(ours(late)).count(),
            () -> RoaringBitmap.andCardinality(inPairs(early), inPairs(late)),
            () ->
                RoaringBitmap.andCardinality(
                    FastAggregation.or(theirs(early)), FastAggregation.or(theirs(late))));
        System.out.println();
      }
    }
  }

  /** Prints the median nanoseconds for a member: of the first way, and of the best other. */
  private static void compare(String name, int members, LongSupplier... ways) {
    double[][] times = new double[ways.length][RUNS];
    long answer = ways[0].getAsLong();
    for (int run = 0; run < RUNS; run++) {
      for (int way = 0; way < ways.length; way++) {
        long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        long done = 0;
        long spent = 0;
        for (; spent < NANOS_A_RUN; done += (long) DAYS * members) {
          if (ways[way].getAsLong() != answer) {
            throw new AssertionError("The answers differ.");
          }
          spent = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
        }
        times[way][run] = (double) spent / done;
      }
    }
    Stream.of(times).forEach(Arrays::sort);
    double best = Stream.of(times).skip(1).mapToDouble(runs -> runs[RUNS / 2]).min().orElseThrow();
    System.out.printf("  %s %.1f against %.1f", name, times[0][RUNS / 2], best);
  }

  private static LargeBitmap ours(List<byte[]> cells) {
    List<Bitmap> parts = new ArrayList<>();
    cells.forEach(
        cell ->
            parts.add(Objects.requireNonNull(BitmapFormat.readCell(ByteBuffer.wrap(cell), TABLE))));
    return LargeBitmap.union(parts);
  }

  /** In portable 64-bit Roaring, with one bucket. */
  private static byte[] theirCell(int[] codes) {
    RoaringBitmap bitmap =
        codes.length < MANY_CODES
            ? RoaringBitmap.bitmapOf(IntStream.of(codes).sorted().toArray())
            : RoaringBitmap.bitmapOfUnordered(codes.clone());
    bitmap.removeRunCompression();
    ByteBuffer cell =
        ByteBuffer.allocate(HEADER_BYTES + bitmap.serializedSizeInBytes())
            .order(ByteOrder.LITTLE_ENDIAN);
    bitmap.serialize(cell.putLong(1).putInt(0));
    return cell.array();
  }

  private static RoaringBitmap[] theirs(List<byte[]> cells) {
    return cells.stream().map(AgainstTheLibrary::read).toArray(RoaringBitmap[]::new);
  }

  private static RoaringBitmap inPairs(List<byte[]> cells) {
    int half = cells.size() / 2;
    return half == 0
        ? read(cells.getFirst())
        : RoaringBitmap.or(
            inPairs(cells.subList(0, half)), inPairs(cells.subList(half, cells.size())));
  }

  private static RoaringBitmap read(byte[] cell) {
    RoaringBitmap bitmap = new RoaringBitmap();
    try {
      bitmap.deserialize(ByteBuffer.wrap(cell).position(HEADER_BYTES));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bitmap;
  }
}
