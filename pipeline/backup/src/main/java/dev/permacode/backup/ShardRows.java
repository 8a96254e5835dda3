package dev.permacode.backup;

import dev.permacode.core.env.Spool;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A list for each shard, by a rising key. A backup lists its segments and blocks in the order of
 * time, and they are needed by shard, so all but the last few of each list go to a spool. One
 * thread adds the rows, and then any may read them.
 */
final class ShardRows<T> {
  /** How rows are ordered and spooled. */
  record Form<T>(
      ToLongFunction<T> key, Function<List<T>, byte[]> encode, Function<byte[], List<T>> decode) {}

  private record Chunk(long firstKey, Supplier<byte[]> bytes) {}

  private static final int FEWEST_IN_A_CHUNK = 16;
  private static final int MOST_IN_A_CHUNK = 2048;

  private final Form<T> form;
  private final Spool spool;
  private final int rowsPerChunk;
  private final List<List<Chunk>> chunks;
  private final List<List<T>> tails;

  ShardRows(Form<T> form, int shards, int rowsInMemory, Spool spool) {
    this.form = form;
    this.spool = spool;
    this.rowsPerChunk = Math.clamp(rowsInMemory / shards, FEWEST_IN_A_CHUNK, MOST_IN_A_CHUNK);
    this.chunks = Stream.<List<Chunk>>generate(ArrayList::new).limit(shards).toList();
    this.tails = Stream.<List<T>>generate(ArrayList::new).limit(shards).toList();
  }

  void add(int shard, T row) {
    List<T> tail = tails.get(shard);
    tail.add(row);
    if (tail.size() == rowsPerChunk) {
      chunks.get(shard).add(new Chunk(keyOf(tail.getFirst()), spool.keep(form.encode.apply(tail))));
      tail.clear();
    }
  }

  private long keyOf(T row) {
    return form.key.applyAsLong(row);
  }

  private List<T> read(Chunk chunk) {
    return form.decode.apply(chunk.bytes.get());
  }

  /** The shard's last row whose key is no greater. */
  Optional<T> floor(int shard, long key) {
    return floor(tails.get(shard), this::keyOf, key)
        .or(
            () ->
                floor(chunks.get(shard), Chunk::firstKey, key)
                    .flatMap(chunk -> floor(read(chunk), this::keyOf, key)));
  }

  private static <E> Optional<E> floor(List<E> rising, ToLongFunction<E> keyOf, long key) {
    int end = 0;
    for (int high = rising.size(); end < high; ) {
      int middle = (end + high) >>> 1;
      if (keyOf.applyAsLong(rising.get(middle)) <= key) {
        end = middle + 1;
      } else {
        high = middle;
      }
    }
    return end == 0 ? Optional.empty() : Optional.of(rising.get(end - 1));
  }

  /** Its iterator holds one chunk at a time. */
  Stream<T> all(int shard) {
    List<Chunk> spooled = chunks.get(shard);
    return IntStream.rangeClosed(0, spooled.size())
        .mapToObj(i -> i < spooled.size() ? read(spooled.get(i)) : tails.get(shard))
        .flatMap(List::stream);
  }
}
