package dev.permacode.pipeline.counts;

import static java.util.stream.Collectors.groupingBy;

import dev.permacode.formats.Source;
import dev.permacode.formats.bitmap.Bitmap;
import dev.permacode.formats.bitmap.BitmapFormat;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The sizes of unions of bitmap files, of which only so many are in memory at once. */
public final class Unions {
  private static final int CORES = Runtime.getRuntime().availableProcessors();

  /** How many members the files with one stem have between them. */
  public record Named(String stem, long count) {}

  private final long bytesAtOnce;

  public Unions(long memoryBytes) {
    // A sparse bitmap is twice as large in memory, and the union needs room too.
    bytesAtOnce = memoryBytes / 12;
  }

  public long count(List<Source> files) {
    return count(files, bytesAtOnce);
  }

  /** In the order of the stems. */
  public List<Named> countByName(List<Source> files, Synonyms synonyms)
      throws IOException, InterruptedException {
    Map<String, List<Source>> byStem = new TreeMap<>();
    files.stream()
        .collect(groupingBy(file -> BitmapFormat.stem(file.location().name())))
        .forEach(
            (stem, same) ->
                byStem
                    .computeIfAbsent(synonyms.groupOf(stem), _ -> new ArrayList<>())
                    .addAll(same));
    synonyms.check(byStem.keySet());
    List<Map.Entry<String, List<Source>>> largestFirst = new ArrayList<>(byStem.entrySet());
    largestFirst.sort(Comparator.comparingLong(name -> -name.getValue().getFirst().sizeBytes()));
    return Parallel.map(
            largestFirst,
            name -> new Named(name.getKey(), count(name.getValue(), bytesAtOnce / CORES)))
        .stream()
        .sorted(Comparator.comparing(Named::stem))
        .toList();
  }

  private static long count(List<Source> files, long bytesAtOnce) {
    Bitmap union = Bitmap.of();
    for (int from = 0, to = 0; from < files.size(); from = to) {
      for (long bytes = 0; to < files.size() && bytes < bytesAtOnce; to++) {
        bytes += files.get(to).sizeBytes();
      }
      Stream<Bitmap> read = files.subList(from, to).parallelStream().map(BitmapFormat::read);
      union = Bitmap.union(Stream.concat(Stream.of(union), read).toList());
    }
    return union.count();
  }
}
