package dev.permacode.pipeline.worker;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What one batch has of a job's files.
 *
 * @param files by their positions in the job
 * @param sections null for whole files. Otherwise there is one file.
 */
record Portion(List<Integer> files, Batch.@Nullable Sections sections, long bytes) {
  /**
   * Each batch sends its own strings to every shard, so small ones cost more than they even out.
   */
  private static final long LEAST_BYTES = 512 << 20;

  /** What opening a file costs, as so many bytes of it. */
  static final long BYTES_FOR_A_FILE = 256 << 10;

  /**
   * Portions shrink towards the end, so that the workers finish together.
   *
   * @param weights of the files, largest first
   * @param sections how many each may be cut into
   */
  static List<Portion> cut(long[] weights, int[] sections, int workers) {
    long left = LongStream.of(weights).sum();
    long fairShare = Math.max(1, left / workers);
    List<Portion> portions = new ArrayList<>();
    for (int file = 0; file < weights.length; ) {
      int ways = (int) Math.min(sections[file], Math.round((double) weights[file] / fairShare));
      if (ways > 1) {
        for (int way = 0; way < ways; way++) {
          var some =
              new Batch.Sections(sections[file] * way / ways, sections[file] * (way + 1) / ways);
          portions.add(new Portion(List.of(file), some, weights[file] / ways));
        }
        left -= weights[file++];
        continue;
      }
      List<Integer> files = new ArrayList<>();
      long room = Math.max(Math.min(LEAST_BYTES, fairShare), left / (2L * workers));
      long bytes = 0;
      do {
        bytes += weights[file];
        files.add(file++);
      } while (file < weights.length
          && room - bytes > weights[file] / 2
          && files.size() < LEAST_BYTES / BYTES_FOR_A_FILE);
      portions.add(new Portion(files, null, bytes));
      left -= bytes;
    }
    return portions;
  }
}
