package dev.permacode.pipeline.worker;

import dev.permacode.core.FileErrors;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.security.Limits;
import dev.permacode.pipeline.dataset.TableStores;
import dev.permacode.pipeline.folders.input.Glob;
import dev.permacode.store.Linkless;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import dev.permacode.store.Locations;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Turns one job's paths into those that are used, or refuses them. */
final class Guard {
  private record Use(Location folder, boolean toWrite) {}

  /** What follows a folder's name in those of its manifests, claims, log and notes. */
  private static final Pattern RECORD =
      Pattern.compile("/(_permacode(/(log|open)(/[^/]+)?)?|(_permacode-|\\.permacode-)[^/]*)$");

  final int callersUmask;
  final FileWaits waits = new FileWaits();

  private final Roots roots;
  private final Limits caller;
  private final List<String> granted;

  /** The folders that have been found ordinary. */
  private final Set<Use> allowed = ConcurrentHashMap.newKeySet();

  /** The real folders that the job's paths pass through, on their way to a link to a root. */
  private final Set<Location> passed = ConcurrentHashMap.newKeySet();

  /** The names of the roots in which the job has looked. */
  final Set<String> usedRoots = ConcurrentHashMap.newKeySet();

  /** By their tables' names. */
  private final Map<String, TableStores.Store> stores = new ConcurrentHashMap<>();

  Guard(Roots roots, Limits caller, int callersUmask) {
    this.roots = roots;
    this.caller = caller;
    this.callersUmask = callersUmask;
    granted = caller.hasEveryRoot() ? roots.names() : caller.roots();
  }

  /** Whatever is reached from the result is judged again when it is used. */
  Location locate(String text) {
    return locate(text, null);
  }

  /** The same, for a file that may be a table's. */
  Location locate(String text, @Nullable String table) {
    Location location =
        table != null && text.startsWith(Locations.S3)
            ? stores.computeIfAbsent(table, roots.tables::open).files().apply(text)
            : Locations.of(text);
    try {
      return new Guarded(waitsFor(location).get(() -> admitted(location, text)), this);
    } catch (IOException e) {
      throw invalid(e);
    }
  }

  private Location admitted(Location given, String text) throws IOException {
    Location location =
        given instanceof LocalFile && (text + "/").contains("/../")
            ? given.aliases().getFirst()
            : given;
    if (!judged(location, false).equals(location)) {
      passed.addAll(realFoldersOf(location));
    }
    return location;
  }

  /** Nobody watches the waits for an object store, whose requests have time limits. */
  FileWaits waitsFor(Location location) {
    return location instanceof LocalFile ? waits : new FileWaits();
  }

  private static List<Location> realFoldersOf(Location path) throws IOException {
    List<Location> folders = new ArrayList<>();
    for (Location each = path.aliases().getFirst(); each != null; each = each.parent()) {
      folders.add(each.real());
    }
    return folders;
  }

  /**
   * Whether a PATH is meant for this worker: it passes through a root here, or ends in or above one
   * here or for the command. It is then read or refused, but never left out.
   */
  boolean isMeantHere(WorkerRequest.OwnPath path) throws IOException {
    Location given = Locations.of(path.given());
    Location top = Glob.topOf(given);
    String realTop = top == null ? null : top.real().toString();
    if (realTop != null
        && Roots.leadsToAny(realTop, roots.names())
        && !Roots.contain(roots.names(), realTop)) {
      throw PermacodeException.invalid(
          "The pattern %s looks in %s, which is above the worker's --root. Make that folder a --root, or give a PATH in each root (with --out, at the next --revision)."
              .formatted(path.given(), top));
    }
    List<Location> way = realFoldersOf(given);
    return Roots.contain(roots.names(), path.realForCommand())
        || Roots.leadsToAny(way.getFirst().toString(), roots.names())
        || way.stream().anyMatch(each -> Roots.contain(roots.names(), each.toString()));
  }

  /** For an admin's backup or restore, which touch only files with a backup's own names. */
  Location locateBackup(String text) {
    try {
      Location real = Locations.of(text).real();
      if (!Roots.contain(roots.namesForBackups(), real.toString())) {
        throw refusal(real, "it is not under the worker's --backup-root");
      } else if (!caller.hasEveryRoot() && !Roots.contain(granted, real.toString())) {
        throw refusal(real, "it is not under the credential's --root");
      } else if (!Roots.whatIsKeptIn(real, true).equals(Roots.A_BACKUP)) {
        throw refusal(real, "the worker sees no backup there");
      }
      return Linkless.of(real);
    } catch (IOException e) {
      throw invalid(e);
    }
  }

  private static PermacodeException invalid(IOException cause) {
    return new PermacodeException(
        PermacodeException.Kind.INVALID, FileErrors.reason(cause) + ".", cause);
  }

  /** Readers look for tables and unfinished outputs in the folders that lead to a root. */
  Location toList(Location location) throws IOException {
    Location real = location.real();
    return isAboveARoot(real) || (real instanceof LocalFile && real.status() == null)
        ? Linkless.of(real)
        : toRead(location);
  }

  /** Those folders' records may be read too, but not through a link, as data could be. */
  Location toRead(Location location) throws IOException {
    Matcher record = RECORD.matcher(location.toString());
    boolean isRecordAbove =
        record.find()
            && location.real().equals(location)
            && isAboveARoot(Locations.of(location.toString().substring(0, record.start() + 1)));
    return isRecordAbove ? Linkless.of(location) : toUse(location, false);
  }

  /** What is created, replaced or deleted is the entry itself, even if it is a link. */
  Location toChange(Location location) throws IOException {
    Location real = judged(location, true);
    Location entry =
        Objects.requireNonNullElse(location.parent(), location).real().resolve(location.name());
    if (!entry.equals(real)) {
      check(location, entry, true);
    }
    return Linkless.of(entry);
  }

  private boolean isAboveARoot(Location real) {
    String name = real.toString();
    // It must lead to, or be in, both a root of the worker's and one that is granted.
    List<List<String>> both = List.of(roots.names(), granted);
    return (passed.contains(real) && !both.stream().allMatch(some -> Roots.contain(some, name)))
        || (both.stream()
                .allMatch(some -> Roots.contain(some, name) || Roots.leadsToAny(name, some))
            && both.stream().anyMatch(some -> Roots.leadsToAny(name, some)));
  }

  /** The real location, which is the one that was judged. */
  Location toUse(Location location, boolean toWrite) throws IOException {
    return Linkless.of(judged(location, toWrite));
  }

  private Location judged(Location location, boolean toWrite) throws IOException {
    // Before links are followed too, since that may be the call that hangs.
    noteRootOf(location);
    Location real = location.real();
    noteRootOf(real);
    check(location, real, toWrite);
    return real;
  }

  private void noteRootOf(Location location) {
    roots.names().stream()
        .filter(root -> Roots.contain(List.of(root), location.toString()))
        .forEach(usedRoots::add);
  }

  private void check(Location given, Location real, boolean toWrite) throws IOException {
    if (!Roots.contain(roots.names(), real.toString())) {
      throw refusal(given, "it is not under the worker's --root");
    } else if (!Roots.contain(granted, real.toString())) {
      throw refusal(given, "it is not under the credential's --root");
    } else if (real.name().endsWith(".pem")) {
      throw refusal(given, "a worker leaves keys alone");
    }
    List<Use> fresh = new ArrayList<>();
    for (Location folder = real.parent();
        folder != null
            && Roots.contain(roots.names(), folder.toString())
            && !allowed.contains(new Use(folder, toWrite));
        folder = folder.parent()) {
      String kept = whatIsKeptIn(folder, real, toWrite);
      if (!kept.isEmpty()) {
        throw refusal(given, "it is in " + kept + ", which a worker leaves alone");
      }
      fresh.add(new Use(folder, toWrite));
    }
    allowed.addAll(fresh);
  }

  /** The keys that a catalog vends for a table may not look into the folders above it. */
  private String whatIsKeptIn(Location folder, Location file, boolean toWrite) throws IOException {
    try {
      return Roots.whatIsKeptIn(folder, toWrite);
    } catch (AccessDeniedException denied) {
      if (stores.values().stream()
          .map(TableStores.Store::top)
          .anyMatch(top -> top.nameOf(file).isPresent() && folder.nameOf(top).isPresent())) {
        return "";
      }
      throw denied;
    }
  }

  /** Not a denial of access, which some readers pass over. */
  private static IOException refusal(Location location, String reason) {
    return new FileSystemException(location.toString(), null, reason);
  }
}
