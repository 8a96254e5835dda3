package dev.permacode.pipeline.worker;

import dev.permacode.core.FileErrors;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.security.Limits;
import dev.permacode.pipeline.support.UsageException;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import dev.permacode.store.Locations;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The folders and prefixes under which a worker takes the cluster's work. */
public final class Roots {
  private static final String A_BACKUP = "a backup";

  /** The entries that tell a folder which no job may touch. */
  private static final Map<String, String> SIGNS =
      Map.of(
          "data/identity",
          "a node's folder",
          "authority.key",
          "a cluster's keys",
          "permacode-backup",
          A_BACKUP);

  private static final int LEVELS_SEARCHED_AT_START = 3;
  private static final int FOLDERS_SEARCHED_IN_A_LEVEL = 100;

  private final List<Location> roots = new ArrayList<>();
  private final List<String> backupRoots = new ArrayList<>();

  /**
   * It refuses a root that is seen to hold such a folder, or one of {@code secrets}.
   *
   * @param forBackups where backups and restores may go, and nothing else
   */
  public Roots(List<Location> given, List<Location> forBackups, List<Location> secrets)
      throws IOException {
    for (Location root : given) {
      roots.add(root.real());
      if (root instanceof LocalFile) {
        UsageException.check(root.isFolder(), "--root " + root + " is not a folder.");
        searchBelow(root);
      }
    }
    for (Location place : forBackups) {
      String real = place.real().toString();
      UsageException.check(
          !(place instanceof LocalFile) || place.isFolder(),
          "--backup-root " + place + " is not a folder.");
      UsageException.check(
          !contain(names(), real) && !Guard.leadsToAny(List.of(real), names()),
          "--backup-root "
              + place
              + " overlaps a --root, which every job can reach. Keep them apart.");
      backupRoots.add(real);
    }
    for (Location secret : secrets) {
      UsageException.check(
          !contain(names(), secret.real().toString()),
          "No --root may hold " + secret + ", which every job could then reach.");
    }
  }

  /** Only to tell of a mistake early. Each job's {@link Guard} looks again, at any depth. */
  private static void searchBelow(Location root) throws IOException {
    List<Location> level = List.of(root);
    for (int depth = 0; depth <= LEVELS_SEARCHED_AT_START; depth++) {
      List<Location> next = new ArrayList<>();
      for (Location folder : level) {
        try {
          String kept = whatIsKeptIn(folder, true);
          UsageException.check(
              kept.isEmpty(), "No --root may hold %s, which is %s.".formatted(folder, kept));
          folder
              .list("")
              .forEach(
                  (name, status) -> {
                    if (status.kind() == Location.Kind.FOLDER
                        && next.size() < FOLDERS_SEARCHED_IN_A_LEVEL) {
                      next.add(folder.resolve(name));
                    }
                  });
        } catch (AccessDeniedException shut) {
          // So it is shut to jobs too.
        }
      }
      level = next;
    }
  }

  /** A witness is told only by a listing, and has no secrets, so readers don't look for one. */
  private static String whatIsKeptIn(Location folder, boolean toWrite) throws IOException {
    Set<String> candidates =
        folder.mayHave(SIGNS.keySet().stream().map(Roots::entryOf).collect(Collectors.toSet()));
    for (var sign : SIGNS.entrySet()) {
      String entry = entryOf(sign.getKey());
      if (candidates.contains(entry)
          && (entry.equals(sign.getKey()) || folder.resolve(entry).isFolder())
          && folder.resolve(sign.getKey()).status() != null) {
        return sign.getValue();
      }
    }
    return toWrite && folder.names().stream().anyMatch(name -> name.endsWith(".witness"))
        ? "a witness"
        : "";
  }

  private static String entryOf(String sign) {
    return sign.split("/", 2)[0];
  }

  /** Their real names. */
  public List<String> names() {
    return roots.stream().map(Location::toString).toList();
  }

  List<String> namesForBackups() {
    return List.copyOf(backupRoots);
  }

  /** For real names. Some stores take {@code ..} in a key as a file system would. */
  static boolean contain(List<String> roots, String path) {
    return !(path + "/").contains("/../")
        && roots.stream()
            .anyMatch(root -> (path + "/").startsWith(root.endsWith("/") ? root : root + "/"));
  }

  Guard guardFor(Limits caller) {
    if (!caller.hasEveryRoot() && caller.roots().isEmpty()) {
      throw PermacodeException.denied(
          "A credential for some dictionaries can use workers only if it was issued with a --root.");
    }
    return new Guard(caller.hasEveryRoot() ? names() : caller.roots());
  }

  /** Judges one job's paths. It remembers the folders that it has found ordinary. */
  final class Guard {
    private record Use(Location folder, boolean toWrite) {}

    private final Set<Use> allowed = ConcurrentHashMap.newKeySet();
    private final List<String> granted;

    private Guard(List<String> granted) {
      this.granted = granted;
    }

    /** Whatever is reached from the result is judged again when it is used. */
    Location locate(String text) {
      Location location = Locations.of(text);
      try {
        check(location, false);
      } catch (IOException e) {
        throw PermacodeException.invalid(FileErrors.reason(e) + ".");
      }
      return new Guarded(location, this);
    }

    /** For an admin's backup or restore, which touch only files with a backup's own names. */
    Location locateBackup(String text) {
      try {
        Location real = Locations.of(text).real();
        if (!contain(backupRoots, real.toString())) {
          throw refusal(real, "it is not under the worker's --backup-root");
        } else if (!whatIsKeptIn(real, true).equals(A_BACKUP)) {
          throw refusal(real, "the worker sees no backup there");
        }
        return real;
      } catch (IOException e) {
        throw PermacodeException.invalid(FileErrors.reason(e) + ".");
      }
    }

    /** Whether it is one of the folders that lead to a root. */
    boolean isAboveARoot(Location location) throws IOException {
      List<String> real = List.of(location.real().toString());
      // It must lead to, or be in, both a root of the worker's and one that is granted.
      return Stream.of(names(), granted)
              .allMatch(some -> contain(some, real.getFirst()) || leadsToAny(real, some))
          && (leadsToAny(real, names()) || leadsToAny(real, granted));
    }

    private static boolean leadsToAny(List<String> folder, List<String> roots) {
      return roots.stream().anyMatch(root -> contain(folder, root));
    }

    void check(Location location, boolean toWrite) throws IOException {
      Location real = location.real();
      if (!contain(names(), real.toString())) {
        throw refusal(location, "it is not under the worker's --root");
      } else if (!contain(granted, real.toString())) {
        throw refusal(location, "it is not under the credential's --root");
      } else if (real.name().endsWith(".pem")) {
        throw refusal(location, "a worker leaves keys alone");
      }
      List<Use> fresh = new ArrayList<>();
      for (Location folder = real.parent();
          folder != null
              && contain(names(), folder.toString())
              && !allowed.contains(new Use(folder, toWrite));
          folder = folder.parent()) {
        String kept = whatIsKeptIn(folder, toWrite);
        if (!kept.isEmpty()) {
          throw refusal(location, "it is in " + kept + ", which a worker leaves alone");
        }
        fresh.add(new Use(folder, toWrite));
      }
      allowed.addAll(fresh);
    }

    /** Not a denial of access, which some readers pass over. */
    private static IOException refusal(Location location, String reason) {
      return new FileSystemException(location.toString(), null, reason);
    }
  }
}
