package dev.permacode.storage;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Chooses pack files to merge. No search gains by a merge, which only keeps the files and slabs few
 * (R12). Eight neighbours of about one size become one, until a file is <em>full</em>. Full files
 * are left alone until there are too many, and are then merged in tiers: journal/pack-tiers.md.
 *
 * @param fullBytes a file with more live bytes is full
 * @param mostFiles past so many of a dictionary's files, full ones are merged
 * @param lag so many more large files make a merge, so that not all nodes merge in one hour
 */
public record MergePolicy(long fullBytes, int mostFiles, int lag) {
  public static final MergePolicy DEFAULT = new MergePolicy(32 << 20, 640);

  private static final int FAN_IN = 8;
  private static final int MAX_FAN_IN = 64;
  private static final int LAGS = 5;
  private static final int FULL_BYTES_PER_COPIED_STRING = 8 << 10;

  /** Merges of smaller files cost too little to be worth spreading. */
  private static final long LEAST_BYTES_TO_LAG = 2 << 20;

  /** Files within this factor of the largest count as its size. */
  private static final int SIZE_SPREAD = 5;

  private static final long SMALLEST_SIZE = 256 << 10;

  private static final long MERGE_BYTES = 256 << 20;

  /** A small heap lowers {@link #mostFiles} no further, or bytes would be rewritten too often. */
  private static final int MOST_FILES_OF_A_SMALL_HEAP = 256;

  /** An erasure rewrites whole files, so no merge makes one over so many times the mean. */
  private static final int LARGEST_TO_MEAN = 5;

  /** A file, with the bytes in it that are still in use. */
  record Candidate<F>(F file, long bytes, long liveBytes) {}

  public MergePolicy(long fullBytes, int mostFiles) {
    this(fullBytes, mostFiles, 0);
  }

  /** Blocks of fewer strings are packed again. Where files are full sooner, so are blocks. */
  int leastCopiedBlock() {
    return Math.clamp(fullBytes / FULL_BYTES_PER_COPIED_STRING, 1, SlabWriter.MIN_COPIED_BLOCK);
  }

  public MergePolicy forNode(int id) {
    return new MergePolicy(fullBytes, mostFiles, Math.floorMod(id, LAGS));
  }

  /** This policy, for a heap that has room for the slabs of so many files of each dictionary. */
  public MergePolicy withRoomFor(long files) {
    int least = Math.min(mostFiles, MOST_FILES_OF_A_SMALL_HEAP);
    return new MergePolicy(fullBytes, Math.clamp(files, least, mostFiles), lag);
  }

  /** From files in version order, those to merge now; the cheapest merge comes first. */
  <F> List<Candidate<F>> choose(List<Candidate<F>> files, long maxBytes) {
    List<Candidate<F>> chosen = files.size() > mostFiles ? nextTier(files, maxBytes) : List.of();
    for (int start = 0, end = 0; end <= files.size(); end++) {
      if (end == files.size() || isFull(files.get(end))) {
        List<Candidate<F>> due =
            dueAmong(
                files.subList(start, end), end < files.size(), Math.min(MERGE_BYTES, maxBytes));
        chosen = due.isEmpty() ? chosen : due;
        start = end + 1;
      }
    }
    if (!chosen.isEmpty()) {
      return chosen;
    }
    return files.stream()
        .filter(file -> file.bytes() > SMALLEST_SIZE + 2 * file.liveBytes())
        .filter(file -> file.liveBytes() <= maxBytes)
        .limit(1)
        .toList();
  }

  /**
   * The merge whose result is the most times as large as its largest input, up to eight times, so
   * that each byte reaches the largest tier in a few writes.
   */
  private <F> List<Candidate<F>> nextTier(List<Candidate<F>> files, long maxBytes) {
    long limit = Math.min(maxBytes, LARGEST_TO_MEAN * liveBytes(files) / files.size());
    List<Candidate<F>> chosen = List.of();
    for (int growth = FAN_IN; chosen.isEmpty() && growth > 1; growth--) {
      chosen = cheapestThatGrows(files, growth, limit);
    }
    return chosen;
  }

  /**
   * The oldest wins a tie. It ends in a full file, as the newest small ones have their own rule.
   */
  private <F> List<Candidate<F>> cheapestThatGrows(
      List<Candidate<F>> files, int growth, long maxBytes) {
    List<Candidate<F>> cheapest = List.of();
    long limit = maxBytes;
    for (int start = 0; start < files.size(); start++) {
      long bytes = 0;
      long largest = 0;
      for (int last = start; last < Math.min(files.size(), start + MAX_FAN_IN); last++) {
        Candidate<F> file = files.get(last);
        bytes += file.liveBytes();
        largest = Math.max(largest, file.liveBytes());
        if (Math.max(bytes, growth * largest) > limit) {
          break;
        } else if (bytes >= growth * largest && isFull(file)) {
          cheapest = files.subList(start, last + 1);
          limit = bytes - 1;
        }
      }
    }
    return cheapest;
  }

  private static <F> long liveBytes(List<Candidate<F>> files) {
    return files.stream().mapToLong(Candidate::liveBytes).sum();
  }

  /** Among neighbours that are not full. No more can join those that come before a full file. */
  private <F> List<Candidate<F>> dueAmong(List<Candidate<F>> files, boolean closed, long maxBytes) {
    if (closed && within(files, maxBytes).size() > 1) {
      return within(files, maxBytes);
    }
    List<Candidate<F>> chosen = List.of();
    for (int start = 0, end; start < files.size(); start = end) {
      end = endOfTier(files, start);
      List<Candidate<F>> due = dueIn(files.subList(start, end), maxBytes);
      chosen = due.isEmpty() ? chosen : due;
    }
    return chosen;
  }

  /** For a heap that is short of room: the newest files, back to one that is far larger or full. */
  <F> List<Candidate<F>> toThin(List<Candidate<F>> files, long maxBytes) {
    int start = files.size();
    for (long newer = SMALLEST_SIZE; start > 0; start--) {
      Candidate<F> file = files.get(start - 1);
      if (isFull(file) || (start < files.size() && file.liveBytes() > SIZE_SPREAD * newer)) {
        break;
      }
      newer += file.liveBytes();
    }
    List<Candidate<F>> newest =
        within(files.subList(start, files.size()), Math.min(MERGE_BYTES, maxBytes));
    return newest.size() > 1 ? newest : List.of();
  }

  /** The files that are not full, and have only full neighbours, so that only a tier takes them. */
  <F> List<Candidate<F>> stranded(List<Candidate<F>> files) {
    return IntStream.range(0, files.size() - 1)
        .filter(i -> !isFull(files.get(i)))
        .filter(i -> (i == 0 || isFull(files.get(i - 1))) && isFull(files.get(i + 1)))
        .mapToObj(files::get)
        .toList();
  }

  /** For a disk that is short of room: the largest of these wasteful files that fits. */
  static <F> List<Candidate<F>> toShrink(List<Candidate<F>> files, long maxBytes) {
    return files.stream()
        .filter(file -> file.liveBytes() <= maxBytes)
        .max(Comparator.comparingLong(Candidate::bytes))
        .stream()
        .toList();
  }

  /** Whether enough of it is unused to be worth doing without a copy for a while. */
  static boolean hasRoomToGive(Candidate<?> file) {
    return file.bytes() > SMALLEST_SIZE + file.liveBytes();
  }

  boolean isFull(Candidate<?> file) {
    return file.liveBytes() > fullBytes;
  }

  /** Whether a quarter of it is unused. */
  static boolean isWasteful(Candidate<?> file) {
    return file.bytes() > SMALLEST_SIZE + file.liveBytes() + file.liveBytes() / 3;
  }

  /** The whole tier once it has enough large files, and otherwise small ones left between them. */
  private <F> List<Candidate<F>> dueIn(List<Candidate<F>> tier, long maxBytes) {
    long largest = largest(tier);
    List<Candidate<F>> merge = within(tier, maxBytes);
    // No more could join a merge that has reached its limit of bytes.
    boolean lags = largest >= LEAST_BYTES_TO_LAG && merge.size() == tier.size();
    int fanIn = FAN_IN + (lags ? lag : 0);
    if (merge.stream().filter(file -> isAsLargeAs(file, largest)).count() >= fanIn) {
      return merge;
    }
    for (int start = 0, end = 0; end < tier.size(); end++) {
      if (isAsLargeAs(tier.get(end), largest)) {
        List<Candidate<F>> between = tier.subList(start, end);
        if (within(between, maxBytes).size() > 1) {
          return within(between, maxBytes);
        }
        start = end + 1;
      }
    }
    return List.of();
  }

  /** Leaves the oldest files alone if the merge would be too large. */
  private static <F> List<Candidate<F>> within(List<Candidate<F>> files, long maxBytes) {
    int start = files.size();
    for (long bytes = 0; start > 0 && (bytes += files.get(start - 1).liveBytes()) <= maxBytes; ) {
      start--;
    }
    return files.subList(start, Math.min(files.size(), start + MAX_FAN_IN));
  }

  /** A tier ends at the last file about as large as the largest, and takes in those between. */
  private static <F> int endOfTier(List<Candidate<F>> files, int start) {
    long largest = largest(files.subList(start, files.size()));
    int end = files.size();
    while (!isAsLargeAs(files.get(end - 1), largest)) {
      end--;
    }
    return end;
  }

  private static <F> long largest(List<Candidate<F>> files) {
    return files.stream().mapToLong(Candidate::liveBytes).max().orElse(0);
  }

  private static boolean isAsLargeAs(Candidate<?> file, long largest) {
    return Math.max(SMALLEST_SIZE, file.liveBytes()) * SIZE_SPREAD >= largest;
  }
}
