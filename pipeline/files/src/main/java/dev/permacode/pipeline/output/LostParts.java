package dev.permacode.pipeline.output;

import dev.permacode.pipeline.manifest.Account;
import dev.permacode.pipeline.manifest.Job;
import dev.permacode.pipeline.manifest.Ledger;
import dev.permacode.pipeline.manifest.Manifest;
import dev.permacode.store.Location;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The parts of loads whose manifests have gone with a folder. No manifest says where the other
 * parts wrote, and a part that is missing may be yet to be copied here. So this goes by the user's
 * word, or by the names of the folders beside that one.
 */
public final class LostParts {
  private static final Pattern PARTITION = Pattern.compile(".+=.*|[0-9-]+");
  private static final Pattern NUMBERED = Pattern.compile("(.*\\D)(\\d{1,18})(\\D*)");

  private record Placed(Location folder, String name, Manifest manifest) {}

  private LostParts() {}

  /**
   * For a path that is not there. Returns how many parts it forgot.
   *
   * @param id of the load whose missing parts are said to have been there, if any is
   */
  public static int forget(Location path, @Nullable String id)
      throws IOException, InterruptedException {
    Location gone = path.real();
    Location parent = gone.parent();
    if (path.status() != null || parent == null) {
      return 0;
    }
    Map<String, List<Placed>> loads = new HashMap<>();
    Map<String, Set<Integer>> present = new HashMap<>();
    for (Location folder : foldersIn(id == null ? parent : rootOf(parent), true)) {
      Ledger.View view = new Ledger(folder, (head, _) -> head.job().parts() > 1).readIfListable();
      for (Account account : view.accounts()) {
        present
            .computeIfAbsent(account.job().nameKey(), _ -> new HashSet<>())
            .add(account.job().part());
      }
      view.manifests()
          .forEach(
              (name, manifest) -> {
                if (!folder.equals(parent) && manifest.hadFinished()) {
                  loads
                      .computeIfAbsent(manifest.job().nameKey(), _ -> new ArrayList<>())
                      .add(new Placed(folder, name, manifest));
                }
              });
    }
    int lost = 0;
    for (var load : loads.entrySet()) {
      List<Placed> parts = load.getValue();
      lost +=
          bury(
              parts,
              Objects.requireNonNull(present.get(load.getKey())),
              part -> id == null ? liesInRow(gone, part, parts) : part.id().equals(id));
    }
    return lost;
  }

  /** Above all partitions, since a load's parts may lie in several days. */
  private static Location rootOf(Location folder) {
    Location above = folder.parent();
    return above != null && PARTITION.matcher(folder.name()).matches() ? rootOf(above) : folder;
  }

  /** Whether the other parts' folders are numbered in step with them, and the path goes on so. */
  private static boolean liesInRow(Location path, Job part, List<Placed> others) {
    List<String> rows =
        others.stream()
            .filter(other -> !other.manifest.isTombstone())
            .map(other -> rowOf(other.folder, other.manifest.job()))
            .toList();
    return rows.size() > 1 && rows.stream().allMatch(rowOf(path, part)::equals);
  }

  /** The folder that part 0 would have, if each part's number were one more. */
  private static String rowOf(Location folder, Job part) {
    Matcher name = NUMBERED.matcher(folder.toString());
    return name.matches()
        ? name.group(1) + (Long.parseLong(name.group(2)) - part.part()) + name.group(3)
        : folder.toString();
  }

  /** Each tombstone goes beside the part before it, which is the one that wants it. */
  private static int bury(List<Placed> parts, Set<Integer> present, Predicate<Job> wasThere)
      throws IOException {
    int before = present.size();
    for (Placed part : parts) {
      for (Job next = part.manifest.job().partAfter(1);
          wasThere.test(next) && present.add(next.part());
          next = next.partAfter(1)) {
        Forgetting.bury(
            part.folder,
            part.manifest.forLostPart(next, Forgetting.FORGOTTEN),
            part.folder.resolve(part.name).audience());
      }
    }
    return present.size() - before;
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
