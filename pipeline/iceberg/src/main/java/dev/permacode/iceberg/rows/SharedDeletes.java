package dev.permacode.iceberg.rows;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.data.BaseDeleteLoader;
import org.apache.iceberg.data.DeleteLoader;
import org.apache.iceberg.io.InputFile;
import org.jspecify.annotations.Nullable;

/**
 * The delete files that one task has read. One of them may apply to every data file of a partition,
 * and Iceberg's generic reader would read it again for each. Those that don't fit are still read
 * so.
 */
final class SharedDeletes {
  /** Iceberg's estimates leave out the objects' own sizes, so this is kept small. */
  private static final int SHARE_OF_THE_HEAP = 32;

  private static final class Loaded {
    private @Nullable Object contents;

    synchronized Object get(Supplier<?> reader) {
      if (contents == null) {
        contents = Objects.requireNonNull(reader.get());
      }
      return contents;
    }
  }

  private final long mostBytes = Runtime.getRuntime().maxMemory() / SHARE_OF_THE_HEAP;
  private final Map<String, Loaded> byPath = new HashMap<>();
  private long bytes;

  DeleteLoader loader(Function<DeleteFile, InputFile> files) {
    return new BaseDeleteLoader(files) {
      @Override
      protected boolean canCache(long size) {
        return size <= mostBytes;
      }

      @Override
      @SuppressWarnings("unchecked") // A path's contents always have one type.
      protected <V> V getOrLoad(String path, Supplier<V> reader, long size) {
        return (V) placeFor(path, size).get(reader);
      }
    };
  }

  private synchronized Loaded placeFor(String path, long size) {
    if (!byPath.containsKey(path) && bytes + size <= mostBytes) {
      bytes += size;
      byPath.put(path, new Loaded());
    }
    return byPath.getOrDefault(path, new Loaded());
  }
}
