package dev.permacode.storage;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Who is reading a dictionary's files, so that one that a merge has replaced stays open for them.
 */
final class Readers {
  private final AtomicLong retirements = new AtomicLong();
  private final Set<Reader> reading = ConcurrentHashMap.newKeySet();

  private static final class Reader {
    final long retirementsBefore;
    volatile @Nullable Set<PackFile> onlyFiles;

    Reader(long retirementsBefore) {
      this.retirementsBefore = retirementsBefore;
    }

    boolean mayRead(PackFile file, long retirement) {
      Set<PackFile> files = onlyFiles;
      return retirementsBefore < retirement && (files == null || files.contains(file));
    }
  }

  /** Keeps every file open that the work can come upon. */
  <T> T during(Supplier<T> work) {
    return asReader(_ -> work.get());
  }

  /** For work that may take minutes: only the files of its chain stay open for it. */
  <T> T over(Supplier<Chain> source, Function<Chain, T> work) {
    return asReader(
        reader -> {
          Chain chain = source.get();
          reader.onlyFiles =
              chain.links().stream().map(link -> link.slab().file()).collect(Collectors.toSet());
          return work.apply(chain);
        });
  }

  private <T> T asReader(Function<Reader, T> work) {
    Reader reader = new Reader(retirements.get());
    reading.add(reader);
    try {
      return work.apply(reader);
    } finally {
      reading.remove(reader);
    }
  }

  /** Numbers the moment from which no new reader can come upon some file. */
  long retire() {
    return retirements.incrementAndGet();
  }

  boolean mayRead(PackFile file, long retirement) {
    return reading.stream().anyMatch(reader -> reader.mayRead(file, retirement));
  }

  /** Whether any reader began before that moment. */
  boolean anyFromBefore(long retirement) {
    return reading.stream().anyMatch(reader -> reader.retirementsBefore < retirement);
  }
}
