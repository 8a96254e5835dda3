package dev.permacode.pipeline.output;

import dev.permacode.formats.store.Location;
import dev.permacode.pipeline.manifest.Account;
import dev.permacode.pipeline.manifest.Job;
import dev.permacode.pipeline.manifest.Ledger;
import dev.permacode.pipeline.manifest.Manifest;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The parts of loads whose manifests have gone with a folder. No manifest says where the other
 * parts wrote, so this goes by the folders beside that one.
 */
public final class LostParts {
  private static final Pattern PARTITION = Pattern.compile(".+=.*|[0-9-]+");

  private record Placed(Location folder, String name, Manifest manifest) {}

  private LostParts() {}

  /** For a path that is not there. Returns how many parts it forgot. */
  public static int forget(Location path) throws IOException, InterruptedException {
    Location parent = path.real().parent();
    if (path.status() != null || parent == null) {
      return 0;
    }
    Map<String, List<Placed>> loads = new HashMap<>();
    Map<String, Set<Integer>> present = new HashMap<>();
    for (Location folder : foldersIn(parent, true)) {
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
    IdentityHashMap<List<Placed>, Set<Integer>> lacking = new IdentityHashMap<>();
    loads.forEach(
        (key, parts) -> {
          Set<Integer> found = Objects.requireNonNull(present.get(key));
          if (found.size() < parts.getFirst().manifest.job().parts()) {
            lacking.put(parts, found);
          }
        });
    int lost = 0;
    for (var load : lacking.entrySet()) {
      // Where each folder has a load of its own that lacks a part, those parts lie somewhere else.
      if (lacking.size() == 1 || isSpread(load.getKey())) {
        lost += bury(load.getKey(), load.getValue());
      }
    }
    return lost;
  }

  private static boolean isSpread(List<Placed> parts) {
    return parts.stream()
        .anyMatch(
            part -> part.manifest.isTombstone() || !part.folder.equals(parts.getFirst().folder));
  }

  /** Each tombstone goes beside the part before it, which is the one that wants it. */
  private static int bury(List<Placed> parts, Set<Integer> present) throws IOException {
    int before = present.size();
    for (Placed part : parts) {
      for (Job next = part.manifest.job().partAfter(1);
          present.add(next.part());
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
