package dev.permacode.storage.index;

import dev.permacode.core.Digests;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The words of a {@link WordTable} that is yet to be written. They wait in a scratch file, between
 * whatever else goes there, and are summed as they come, so that a bit which flips meanwhile shows.
 */
final class WordSpool {
  private final IndexFileWriter scratch;
  private final List<WordTable> parts = new ArrayList<>();
  private final int[] waiting = new int[8 * WordTable.WORDS_IN_PAGE];
  private int waitingCount;
  private long words;
  private long sum;

  /** It starts with the words of an earlier table, which its sum leaves out. */
  WordSpool(IndexFileWriter scratch, Optional<WordTable> earlier) {
    this.scratch = scratch;
    earlier.ifPresent(parts::add);
    this.words = earlier.map(WordTable::words).orElse(0L);
  }

  /** What a word adds to its table's sum. */
  static long termOf(long place, int word) {
    return Digests.mix(Digests.mix(place) ^ word);
  }

  void add(int word) {
    sum += termOf(words++, word);
    waiting[waitingCount++] = word;
    if (waitingCount == waiting.length) {
      long salt = scratch.newSalt();
      parts.add(new WordTable(scratch.file(), scratch.position(), waitingCount, salt));
      WordTable.Writer writer = new WordTable.Writer(scratch, salt);
      Arrays.stream(waiting).forEach(writer::add);
      waitingCount = 0;
    }
  }

  void addLong(long value) {
    add((int) value);
    add((int) (value >>> Integer.SIZE));
  }

  long words() {
    return words;
  }

  long sum() {
    return sum;
  }

  /** The scratch file must be readable by now. */
  void writeTable(RunOutput output, long salt) {
    WordTable.Writer writer = new WordTable.Writer(output, salt);
    parts.forEach(part -> part.forEach(writer::add));
    Arrays.stream(waiting, 0, waitingCount).forEach(writer::add);
    writer.finish();
  }
}
