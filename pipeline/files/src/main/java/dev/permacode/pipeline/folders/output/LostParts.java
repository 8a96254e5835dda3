package dev.permacode.pipeline.folders.output;

import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.folders.manifest.LogEntry;
import dev.permacode.pipeline.folders.manifest.Manifest;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.store.Audience;
import dev.permacode.store.Location;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The parts of loads whose manifests have gone with a folder. No manifest says where the other
 * parts wrote, and a part that is missing may be yet to be copied here. So this goes by the user's
 * word, or by the names of the folders beside that one.
 */
final class LostParts {
  private static final Pattern PARTITION = Pattern.compile(".+=.*|[0-9-]+");
  private static final Pattern NUMBERED = Pattern.compile("(.*\\D)(\\d{1,18})(\\D*)");

  private record Placed(OutputFolder folder, Manifest manifest) {}

  private LostParts() {}

  /**
   * For a path that is not there. Returns how many parts it forgot.
   *
   * @param id of the load whose missing parts are said to have been there, if any is
   */
  static int forget(Location path, @Nullable String id, LogWriter writer) throws IOException {
    Location gone = path.real();
    Location parent = gone.parent();
    boolean isGone =
        Deletions.isEmptied(path)
            || (path.isFolder() && new OutputFolder(path).head().state().isClosed());
    if (!isGone || parent == null) {
      return 0;
    }
    Map<String, List<Placed>> loads = new TreeMap<>();
    Set<String> accountedFor = new HashSet<>();
    for (Location location : foldersIn(id == null ? parent : rootOf(parent), true)) {
      OutputFolder folder = new OutputFolder(location);
      try {
        accountedFor.addAll(folder.head().state().excusedParts());
        for (String name : folder.manifestFiles()) {
          Manifest manifest = folder.read(name);
          Job job = manifest.job();
          boolean isHome =
              !(manifest.place() instanceof Manifest.Revised place) || place.below().isEmpty();
          accountedFor.add(isHome ? job.partKey(job.part()) : "");
          if (job.parts() > 1 && isHome && !location.equals(parent)) {
            loads
                .computeIfAbsent(job.wholeKey(), _ -> new ArrayList<>())
                .add(new Placed(folder, manifest));
          }
        }
      } catch (AccessDeniedException notThisUsers) {
        // Nor could its outputs be read.
      }
    }
    int lost = 0;
    for (List<Placed> parts : loads.values()) {
      Job job = parts.getFirst().manifest.job();
      List<String> keys =
          IntStream.range(0, job.parts())
              .filter(part -> !accountedFor.contains(job.partKey(part)))
              .filter(part -> id == null ? liesInRow(gone, part, parts) : isOf(id, parts))
              .mapToObj(job::partKey)
              .toList();
      excuse(keys, parts, writer);
      lost += keys.size();
    }
    return lost;
  }

  private static boolean isOf(String id, List<Placed> parts) {
    Manifest manifest = parts.getFirst().manifest;
    return manifest.job().id().equals(id)
        || (manifest.place() instanceof Manifest.Revised place && place.revision().id().equals(id));
  }

  /** In every other part's folder, since any of those may be the next to be deleted. */
  private static void excuse(List<String> keys, List<Placed> others, LogWriter writer)
      throws IOException {
    for (OutputFolder folder : others.stream().map(Placed::folder).distinct().toList()) {
      if (!keys.isEmpty()) {
        if (folder.lastNumber() == 0) {
          Adoption.checkNotNeeded(folder);
        }
        writer.change(
            folder,
            Audience.EVERYONE,
            head -> LogEntry.setting(writer.run, head.state().excusing(keys)));
      }
    }
  }

  /** Above all partitions, since a load's parts may lie in several days. */
  private static Location rootOf(Location folder) {
    Location above = folder.parent();
    return above != null && PARTITION.matcher(folder.name()).matches() ? rootOf(above) : folder;
  }

  /** Whether the other parts' folders are numbered in step with them, and the path goes on so. */
  private static boolean liesInRow(Location path, int part, List<Placed> others) {
    return others.size() > 1
        && others.stream()
            .map(other -> rowOf(other.folder.location(), other.manifest.job().part()))
            .allMatch(rowOf(path, part)::equals);
  }

  /** The folder that part 0 would have, if each part's number were one more. */
  private static String rowOf(Location folder, int part) {
    Matcher name = NUMBERED.matcher(folder.toString());
    return name.matches()
        ? name.group(1) + (Long.parseLong(name.group(2)) - part) + name.group(3)
        : folder.toString();
  }

  /** It, and those in it. Further down it follows only partitions and numbers. */
  private static List<Location> foldersIn(Location folder, boolean all) throws IOException {
    List<Location> folders = new ArrayList<>(List.of(folder));
    try {
      for (var entry : folder.list("").entrySet()) {
        Location below = folder.resolve(entry.getKey());
        if (entry.getValue().kind() == Location.Kind.FOLDER
            && (all
                || (PARTITION.matcher(entry.getKey()).matches()
                    && below.real().equals(folder.real().resolve(entry.getKey()))))) {
          folders.addAll(foldersIn(below, false));
        }
      }
    } catch (AccessDeniedException notThisUsers) {
      // Nor could its outputs be read.
    }
    return folders;
  }
}
