package dev.permacode.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * A dictionary's unfinished files. One that was begun before an erasure may yet get its strings.
 */
final class OpenWriters {
  private final List<PackWriter> earlier = new ArrayList<>();
  private final List<PackWriter> later = new ArrayList<>();

  synchronized PackWriter add(PackWriter writer) {
    earlier.removeIf(PackWriter::hasEnded);
    later.removeIf(PackWriter::hasEnded);
    later.add(writer);
    return writer;
  }

  synchronized void noteErasure() {
    earlier.addAll(later);
    later.clear();
  }

  /** Empty once all of those have ended. */
  OptionalLong bytesBegunBeforeErasure() {
    return openAmong(earlier).stream().mapToLong(PackWriter::size).reduce(Long::sum);
  }

  List<String> begunSinceErasure() {
    return openAmong(later).stream().map(PackWriter::unfinishedName).toList();
  }

  private synchronized List<PackWriter> openAmong(List<PackWriter> writers) {
    return writers.stream().filter(writer -> !writer.hasEnded()).toList();
  }
}
