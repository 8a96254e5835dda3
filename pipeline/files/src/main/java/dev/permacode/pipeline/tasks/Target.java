package dev.permacode.pipeline.tasks;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Snapshot;
import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A column, and the dictionary for its values.
 *
 * @param name the dictionary's
 * @param dictionary may still be on its way while the files are opened
 * @param column null for a file's only one
 */
public record Target(
    String name, Parallel.Pending<Dictionary> dictionary, @Nullable String column) {
  /** The first that names each dictionary. */
  static List<Target> onePerDictionary(List<Target> targets) {
    Map<String, Target> byName = new LinkedHashMap<>();
    targets.forEach(target -> byName.putIfAbsent(target.name, target));
    return List.copyOf(byName.values());
  }

  public static List<@Nullable String> columnsOf(List<Target> targets) {
    List<@Nullable String> columns = new ArrayList<>();
    targets.forEach(target -> columns.add(target.column));
    return columns;
  }

  /** A version for each. Those of one dictionary share it. */
  static List<Snapshot> pin(List<Target> targets, Function<Dictionary, Snapshot> version)
      throws IOException, InterruptedException {
    int ways = onePerDictionary(targets).size();
    Map<String, Snapshot> byName = new HashMap<>();
    List<Snapshot> snapshots = new ArrayList<>();
    for (Target target : targets) {
      Dictionary dictionary = target.dictionary.get().sharingMemory(ways);
      snapshots.add(byName.computeIfAbsent(target.name, _ -> version.apply(dictionary)));
    }
    return snapshots;
  }

  /** Has a digest of options cover the targets after the first too. */
  static String addTo(String options, List<Target> targets)
      throws IOException, InterruptedException {
    String digest = options;
    for (Target also : targets.subList(1, targets.size())) {
      digest = Job.digestOf(digest, also.dictionary.get().identity(), also.column);
    }
    return digest;
  }
}
