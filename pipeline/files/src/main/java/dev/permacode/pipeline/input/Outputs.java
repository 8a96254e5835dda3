package dev.permacode.pipeline.input;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.store.Location;
import dev.permacode.pipeline.manifest.Account;
import dev.permacode.pipeline.manifest.Claim;
import dev.permacode.pipeline.manifest.Job;
import dev.permacode.pipeline.manifest.Ledger;
import dev.permacode.pipeline.manifest.Manifest;
import dev.permacode.pipeline.manifest.Part;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The outputs that some PATHs reach, as their manifests and claims describe them. Those are in the
 * folders that were searched, or above a PATH, or above where a link leads.
 */
final class Outputs {
  private record Placed(Location folder, Account account) {}

  private final List<Placed> reached = new ArrayList<>();
  private final Set<Location> foldersReached = new HashSet<>();
  private final Map<Location, List<Listed>> listings = new HashMap<>();
  private final Map<Location, List<Location>> aliases = new HashMap<>();
  private final Map<Location, Location> realFolders = new HashMap<>();

  /**
   * Call it after the searches, so that it knows of every run that had put a file where they
   * looked.
   *
   * @param codes whether the files are to hold codes, so that any may belong to a missing part
   */
  Outputs(List<Search> searches, boolean codes) throws IOException {
    Set<Location> searched = new LinkedHashSet<>();
    Set<Location> wanted = new HashSet<>();
    for (Search search : searches) {
      searched.addAll(search.folders.keySet());
      wanted.addAll(aliasesOf(search.path));
      for (Search.Found file : search.files) {
        wanted.addAll(aliasesOf(file.location()));
      }
    }
    Set<Location> folders = new LinkedHashSet<>(searched);
    for (Location above : foldersAbove(wanted)) {
      folders.add(realFolder(above));
    }
    Map<Location, List<Account>> accounts = new LinkedHashMap<>();
    for (Location folder : folders) {
      accounts.put(folder, accountsIn(folder, searched.contains(folder)));
      index(folder, accounts.get(folder));
    }
    Set<Location> aboveUnlisted = codes ? foldersAboveUnlisted(searches) : Set.of();
    for (var inFolder : accounts.entrySet()) {
      Location folder = inFolder.getKey();
      Set<String> jobs = new HashSet<>();
      for (Account account : inFolder.getValue()) {
        if (searched.contains(folder)
            || (account.job().parts() > 1 && aboveUnlisted.contains(folder))
            || namesAny(folder, account, wanted)) {
          jobs.add(account.job().wholeKey());
          foldersReached.add(folder);
        }
      }
      inFolder.getValue().stream()
          .filter(account -> jobs.contains(account.job().wholeKey()))
          .forEach(account -> reached.add(new Placed(folder, account)));
    }
  }

  private static List<Account> accountsIn(Location folder, boolean searched) throws IOException {
    try {
      return new Ledger(folder).read().accounts();
    } catch (AccessDeniedException e) {
      if (searched) {
        throw e;
      }
      // Such as a home folder that can be passed through, or another user's output in /tmp.
      return List.of();
    }
  }

  private void index(Location folder, List<Account> accounts) throws IOException {
    for (Account account : accounts) {
      for (String name : account.names()) {
        listings
            .computeIfAbsent(entryOf(folder.resolve(name)), _ -> new ArrayList<>())
            .add(new Listed(folder, account, name));
      }
    }
  }

  private Set<Location> foldersAboveUnlisted(List<Search> searches) throws IOException {
    List<Location> unlisted = new ArrayList<>();
    for (Search search : searches) {
      for (Search.Found file : search.files) {
        if (listingOf(file.location()) == null) {
          unlisted.addAll(aliasesOf(file.location()));
        }
      }
    }
    return foldersAbove(unlisted);
  }

  private static Set<Location> foldersAbove(Collection<Location> locations) {
    Set<Location> folders = new LinkedHashSet<>();
    for (Location location : locations) {
      Location above = location.parent();
      while (above != null && folders.add(above)) {
        above = above.parent();
      }
    }
    return folders;
  }

  /** Whether one of the account's files is wanted, or is in a folder that is. */
  private boolean namesAny(Location folder, Account account, Set<Location> wanted)
      throws IOException {
    for (String name : account.names()) {
      Location file = folder.resolve(name);
      if (wanted.contains(entryOf(file))
          || foldersAbove(List.of(file)).stream().anyMatch(wanted::contains)) {
        return true;
      }
    }
    return false;
  }

  private List<Location> aliasesOf(Location location) throws IOException {
    List<Location> known = aliases.get(location);
    if (known == null) {
      known = location.aliases();
      aliases.put(location, known);
    }
    return known;
  }

  Location realOf(Location location) throws IOException {
    return aliasesOf(location).getLast();
  }

  /** As an entry of its real folder. Tools that keep versions of data put a link in its place. */
  private Location entryOf(Location file) throws IOException {
    return realFolder(Objects.requireNonNull(file.parent())).resolve(file.name());
  }

  private Location realFolder(Location folder) throws IOException {
    Location real = realFolders.get(folder);
    if (real == null) {
      real = folder.real();
      realFolders.put(folder, real);
    }
    return real;
  }

  /** A manifest's word, or else a claim's, under the first of the file's names that has either. */
  @Nullable Listed listingOf(Location file) throws IOException {
    for (Location alias : aliasesOf(file)) {
      List<Listed> found = listings.get(alias);
      if (found != null) {
        return found.getLast();
      }
    }
    return null;
  }

  /** The names, relative to the search's PATH, of the files that manifests put below it. */
  List<String> namesBelow(Search search) throws IOException {
    List<String> names = new ArrayList<>();
    for (Placed placed : reached) {
      if (placed.account instanceof Manifest manifest) {
        String prefix = search.folders.get(placed.folder);
        for (String name : manifest.names()) {
          if (prefix != null) {
            names.add(prefix + name);
          } else {
            aliasesOf(search.path).stream()
                .flatMap(path -> path.nameOf(placed.folder.resolve(name)).stream())
                .findFirst()
                .ifPresent(names::add);
          }
        }
      }
    }
    return names;
  }

  boolean hasManifestIn(Search search) {
    return search.folders.keySet().stream().anyMatch(foldersReached::contains);
  }

  /**
   * Refuses an output that is unfinished, lacks a part or a file, or has a file twice.
   *
   * @param reader a writer that passes on only its own part needs no other
   */
  void checkWhole(Part reader) throws IOException {
    Map<String, Manifest> finished = new HashMap<>();
    for (Placed placed : reached) {
      switch (placed.account) {
        case Claim claim -> throw unfinished(placed.folder, claim);
        case Manifest manifest -> finished.put(manifest.job().key(), manifest);
      }
    }
    for (Placed placed : reached) {
      Manifest manifest = (Manifest) placed.account;
      Job job = manifest.job();
      // Each part vouches for the next, so together they vouch for all.
      Manifest next = finished.get(job.nextPart().key());
      if (next == null && !reader.equals(new Part(job.part(), job.parts()))) {
        throw incomplete(placed.folder, job.nextPart() + " is not in it");
      } else if (next != null && next.listing() != manifest.listing()) {
        throw incomplete(placed.folder, job + " shared out other files than the next part did");
      }
      for (var file : manifest.files().entrySet()) {
        checkFile(placed.folder, file.getKey(), file.getValue().bytes());
      }
    }
  }

  private void checkFile(Location folder, String name, long bytes) throws IOException {
    Location file = folder.resolve(name);
    if (listings.getOrDefault(entryOf(file), List.of()).size() > 1) {
      throw incomplete(
          folder, name + " is in two manifests, so one job's file has replaced another's");
    }
    Location.Status status = file.status();
    if (status == null || status.sizeBytes() != bytes) {
      throw changed(folder, name);
    }
  }

  /** Refuses a file that no manifest lists, in a folder that has manifests. */
  void checkNotLeftOver(Location unlisted) throws IOException {
    for (Location folder : foldersAbove(aliasesOf(unlisted))) {
      if (foldersReached.contains(realFolder(folder))) {
        throw PermacodeException.invalid(
            "%s is left over: it is in the output %s, but in none of its manifests."
                    .formatted(unlisted, folder)
                + " Move it away, or take it too with --allow-incomplete.");
      }
    }
  }

  static PermacodeException changed(Location folder, String name) {
    return incomplete(folder, name + " is missing, or was cut or changed");
  }

  private static PermacodeException unfinished(Location folder, Claim claim) {
    return incomplete(
        folder,
        "%s %s (if it is not wanted any more, remove %s)"
            .formatted(
                claim.job(),
                claim.failed() ? "failed" : "has not finished writing",
                claim.fileName()));
  }

  static PermacodeException incomplete(Location folder, String reason) {
    return PermacodeException.invalid(
        "%s is incomplete: %s. Run the command that writes it again, or take what is there with --allow-incomplete."
            .formatted(folder, reason));
  }
}
