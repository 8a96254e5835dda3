package dev.permacode.pipeline.worker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.security.Limits;
import dev.permacode.pipeline.dataset.TableStores;
import dev.permacode.pipeline.support.UsageException;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The folders and prefixes under which a worker takes the cluster's work. */
public final class Roots {
  static final String A_BACKUP = "a backup";

  private static final String A_NODES_FOLDER = "a node's folder";

  /** The entries that tell a folder which no job may touch. */
  private static final Map<String, String> SIGNS =
      Map.of(
          "data/identity",
          A_NODES_FOLDER,
          "authority.key",
          "a cluster's keys",
          "permacode-backup",
          A_BACKUP);

  /**
   * The small files that tell a node's {@code data/} and {@code catalog/} under any name, as behind
   * a link or a mount. Users' files may have these names too, so each has its magic.
   */
  private static final Map<String, String> OF_A_NODE =
      Map.of("identity", "PRMC", "voters", "PCVOTER");

  private static final int MOST_BYTES_OF_A_SIGN = 4096;

  /** A default witness has only entries. */
  private static final Pattern OF_A_WITNESS =
      Pattern.compile(".*\\.witness|[0-9a-f-]{33,}\\.entry");

  private static final int LEVELS_SEARCHED_AT_START = 3;
  private static final int FOLDERS_SEARCHED_IN_A_LEVEL = 100;

  final TableStores tables;

  private final List<Location> roots = new ArrayList<>();
  private final List<String> backupRoots = new ArrayList<>();

  /**
   * It refuses a root that is seen to hold such a folder, or one of {@code secrets}.
   *
   * @param forBackups where backups and restores may go, and nothing else
   */
  public Roots(
      List<Location> given, List<Location> forBackups, List<Location> secrets, TableStores tables)
      throws IOException {
    this.tables = tables;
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
          !contain(names(), real) && !leadsToAny(real, names()),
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

  /** For a worker that knows no catalog. */
  Roots(List<Location> given, List<Location> forBackups, List<Location> secrets)
      throws IOException {
    this(given, forBackups, secrets, TableStores.NONE);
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
  static String whatIsKeptIn(Location folder, boolean toWrite) throws IOException {
    Set<String> candidates =
        folder.mayHave(
            Stream.concat(SIGNS.keySet().stream().map(Roots::entryOf), OF_A_NODE.keySet().stream())
                .collect(Collectors.toSet()));
    for (var sign : OF_A_NODE.entrySet()) {
      if (candidates.contains(sign.getKey())
          && hasMagic(folder.resolve(sign.getKey()), sign.getValue())) {
        return A_NODES_FOLDER;
      }
    }
    for (var sign : SIGNS.entrySet()) {
      String entry = entryOf(sign.getKey());
      if (candidates.contains(entry)
          && (entry.equals(sign.getKey()) || folder.resolve(entry).isFolder())
          && folder.resolve(sign.getKey()).status() != null) {
        return sign.getValue();
      }
    }
    return toWrite && folder.names().stream().anyMatch(OF_A_WITNESS.asMatchPredicate())
        ? "a witness"
        : "";
  }

  private static boolean hasMagic(Location file, String magic) throws IOException {
    Location.Status status = file.status();
    if (status == null
        || status.kind() != Location.Kind.FILE
        || status.sizeBytes() > MOST_BYTES_OF_A_SIGN) {
      return false;
    }
    try (InputStream in = Channels.newInputStream(file.open())) {
      return new String(in.readNBytes(MOST_BYTES_OF_A_SIGN), ISO_8859_1).contains(magic);
    }
  }

  private static String entryOf(String sign) {
    return sign.split("/", 2)[0];
  }

  /** Their real names. */
  public List<String> names() {
    return roots.stream().map(Location::toString).toList();
  }

  List<String> localNames() {
    return roots.stream().filter(LocalFile.class::isInstance).map(Location::toString).toList();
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

  Guard guardFor(Limits caller, int umask) {
    if (!caller.hasEveryRoot() && caller.roots().isEmpty()) {
      throw PermacodeException.denied(
          "A credential for some dictionaries can use workers only if it was issued with a --root.");
    }
    return new Guard(this, caller, umask);
  }

  static boolean leadsToAny(String folder, List<String> roots) {
    return roots.stream().anyMatch(root -> contain(List.of(folder), root));
  }
}
