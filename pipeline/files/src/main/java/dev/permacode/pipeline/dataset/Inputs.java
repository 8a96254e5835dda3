package dev.permacode.pipeline.dataset;

import dev.permacode.core.Digests;
import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Formats;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files that a task reads.
 *
 * @param files in an order that is the same on every machine
 * @param folders the real locations of those that were searched
 * @param needCheck whether {@link #checked} holds the files against their checksums
 */
public record Inputs(
    DatasetSource source, List<InputFile> files, Set<Location> folders, boolean needCheck) {
  public Inputs(DatasetSource source, List<InputFile> files, Set<Location> folders) {
    this(source, files, folders, !source.allowIncomplete());
  }

  /** Refuses files whose rows an output would have twice. */
  public void checkNoneTwice() {
    record Table(@Nullable Location folder, String nameWithoutCodec) {}
    Map<Table, InputFile> seen = new HashMap<>();
    for (InputFile file : files) {
      Location real = file.real();
      InputFile other =
          real == null
              ? null
              : seen.put(new Table(real.parent(), Formats.withoutCodec(real.name())), file);
      if (real != null && other != null) {
        throw PermacodeException.invalid(
            (real.equals(other.real())
                    ? "%s and %s are the same file, whose rows would be written twice. Give PATHs that reach it once."
                    : "%s and %s may be the same rows, compressed in two ways. Leave one out, or rename it if they differ.")
                .formatted(other.source().name(), file.source().name()));
      }
    }
  }

  /** Refuses a source that has no files. */
  public Inputs requireFiles() {
    if (files.isEmpty()) {
      throw PermacodeException.invalid(
          "There are no input files in %s."
              .formatted(
                  source.paths().stream().map(String::valueOf).collect(Collectors.joining(", "))));
    }
    return this;
  }

  /**
   * The files, once each that its dataset lists has been held against its checksum. Later reads of
   * their sources can then see no other bytes.
   */
  public List<InputFile> checked() throws IOException, InterruptedException {
    List<InputFile> listed = files.stream().filter(file -> file.listed() != null).toList();
    if (needCheck && !listed.isEmpty()) {
      Parallel.forEach(listed, Inputs::check);
    }
    return files;
  }

  /** For files that their readers, in other processes, hold against their checksums. */
  public Inputs checkedElsewhere() {
    return new Inputs(source, files, folders, false);
  }

  private static void check(InputFile file) {
    FileRecord listed = Objects.requireNonNull(file.listed());
    if (!listed.matches(file.source())) {
      throw PermacodeException.invalid(listed.refusalIfChanged());
    }
  }

  /** Stands for all that {@link #share} goes by. It is never 0. */
  public long listing() {
    long digest = 0;
    Map<String, List<String>> namesakes = new TreeMap<>();
    for (InputFile file : files) {
      digest = Digests.fold(digest, file.name().chars().asLongStream().toArray());
      digest = Digests.fold(digest, -1, file.source().sizeBytes());
      namesakes
          .computeIfAbsent(file.name(), _ -> new ArrayList<>())
          .add(String.valueOf(file.real()));
    }
    // Several PATHs may have files of one name and size. Each machine may mount them elsewhere, so
    // only the order of their paths counts.
    for (List<String> paths : namesakes.values()) {
      if (paths.size() > 1) {
        Stream<Integer> order =
            IntStream.range(0, paths.size()).boxed().sorted(Comparator.comparing(paths::get));
        digest = Digests.fold(digest, order.mapToLong(Integer::longValue).toArray());
      }
    }
    return digest | 1;
  }

  /** One writer's files: the largest first, each goes to the writer that has least so far. */
  public Inputs share(Part part) {
    record Share(int writer, long bytes) {}
    PriorityQueue<Share> shares =
        new PriorityQueue<>(Comparator.comparingLong(Share::bytes).thenComparingInt(Share::writer));
    for (int writer = 0; writer < Math.min(part.count(), files.size()); writer++) {
      shares.add(new Share(writer, 0));
    }
    List<InputFile> largestFirst = new ArrayList<>(files);
    largestFirst.sort(Comparator.comparingLong(file -> -file.source().sizeBytes()));
    List<InputFile> mine = new ArrayList<>();
    for (InputFile file : largestFirst) {
      Share least = shares.remove();
      shares.add(new Share(least.writer(), least.bytes() + file.source().sizeBytes() + 1));
      if (least.writer() == part.index()) {
        mine.add(file);
      }
    }
    return with(mine);
  }

  /** The same files, whose outputs have other names. */
  public Inputs renamed(UnaryOperator<String> rename) {
    return with(files.stream().map(f -> f.renamed(rename.apply(f.name()))).toList());
  }

  public Inputs with(List<InputFile> others) {
    return new Inputs(source, others, folders, needCheck);
  }
}
