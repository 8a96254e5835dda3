package dev.permacode.pipeline.counts;

import static java.util.stream.Collectors.groupingBy;

import dev.permacode.formats.Source;
import dev.permacode.formats.bitmap.BitmapFormat;
import dev.permacode.formats.bitmap.RunningUnion;
import dev.permacode.pipeline.columns.SoleDictionary;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The sizes of unions of bitmap files, of which only so many are in memory at once. */
public final class Unions {
  private static final int CORES = Runtime.getRuntime().availableProcessors();

  /** What a bitmap takes in memory, however small its file. */
  private static final int LEAST_BYTES = 200;

  /** How many members the files with one stem have between them. */
  public record Named(String stem, long count) {}

  private final long bytesAtOnce;
  private final List<BitmapFile> files = new ArrayList<>();
  private final SoleDictionary dictionary;

  /** A file that is a copy of a table's cell is held against {@code dictionary}. */
  public Unions(long memoryBytes, SoleDictionary dictionary) {
    this.dictionary = dictionary;
    // A sparse bitmap is twice as large in memory, and the union needs room too.
    bytesAtOnce = memoryBytes / 12;
  }

  public void add(List<Source> more) {
    Map<Location, Location> folders = new HashMap<>();
    for (Source source : more) {
      Location file = source.location();
      files.add(
          new BitmapFile(
              folders.computeIfAbsent(Objects.requireNonNull(file.parent()), folder -> folder),
              file.name().intern(),
              source.name().equals(file.toString()) ? null : source.name(),
              source.sizeBytes(),
              source.fingerprint()));
    }
  }

  public int files() {
    return files.size();
  }

  public long count() {
    return count(files, bytesAtOnce);
  }

  /** In the order of the stems. */
  public List<Named> countByName(Synonyms synonyms) throws IOException, InterruptedException {
    Map<String, List<BitmapFile>> byStem = new TreeMap<>();
    files.stream()
        .collect(groupingBy(file -> BitmapFormat.stem(file.name())))
        .forEach(
            (stem, same) ->
                byStem
                    .computeIfAbsent(synonyms.groupOf(stem), _ -> new ArrayList<>())
                    .addAll(same));
    synonyms.check(byStem.keySet(), GroupName::bytes, "--as ");
    if (synonyms == Synonyms.UNSAID || synonyms == Synonyms.NUMBER) {
      joinFloats(byStem, synonyms);
    }
    List<Map.Entry<String, List<BitmapFile>>> largestFirst = new ArrayList<>(byStem.entrySet());
    largestFirst.sort(Comparator.comparingLong(name -> -name.getValue().getFirst().bytes()));
    return Parallel.map(
            largestFirst,
            name -> new Named(name.getKey(), count(name.getValue(), bytesAtOnce / CORES)))
        .stream()
        .sorted(Comparator.comparing(Named::stem))
        .toList();
  }

  private static void joinFloats(Map<String, List<BitmapFile>> byStem, Synonyms synonyms) {
    for (String wide : List.copyOf(byStem.keySet())) {
      String narrow = Synonyms.asFloat(wide);
      List<BitmapFile> others = narrow == null ? null : byStem.get(narrow);
      List<BitmapFile> own = Objects.requireNonNull(byStem.get(wide));
      if (narrow != null
          && others != null
          && Collections.disjoint(foldersOf(own), foldersOf(others))) {
        synonyms.checkJoinsFloat(wide, narrow);
        others.addAll(own);
        byStem.remove(wide);
      }
    }
  }

  private static Set<Location> foldersOf(List<BitmapFile> files) {
    return files.stream().map(BitmapFile::folder).collect(Collectors.toSet());
  }

  private long count(List<BitmapFile> files, long bytesAtOnce) {
    if (files.size() == 1) {
      return files.getFirst().count();
    }
    RunningUnion union = new RunningUnion();
    List<BitmapFile> batch = new ArrayList<>();
    long bytes = 0;
    for (BitmapFile file : files) {
      if (file.bytes() > bytesAtOnce) {
        file.addInPieces(union, dictionary);
        continue;
      }
      batch.add(file);
      bytes += LEAST_BYTES + file.bytes();
      if (bytes >= bytesAtOnce) {
        union.add(batch.parallelStream().map(it -> it.read(dictionary)).toList());
        batch.clear();
        bytes = 0;
      }
    }
    union.add(batch.parallelStream().map(it -> it.read(dictionary)).toList());
    return union.count();
  }
}
