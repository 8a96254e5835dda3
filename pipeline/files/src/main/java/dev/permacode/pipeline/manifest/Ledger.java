package dev.permacode.pipeline.manifest;

import dev.permacode.pipeline.support.Json;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.store.Location;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.channels.Channels;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A folder's claims, and the manifests of the jobs that its user is interested in. Of the others it
 * reads only the head, and keeps no names. It may be read again, and then parses what has changed.
 */
public final class Ledger {
  /** Fewer manifests than this are not worth a pool of threads. */
  private static final int MANY = 64;

  /** Chooses jobs. It may be asked from several threads. */
  @FunctionalInterface
  public interface Interest {
    boolean wants(Manifest.Head head, Parallel.Pending<Manifest> whole)
        throws IOException, InterruptedException;
  }

  /**
   * What one reading found.
   *
   * @param manifests by their files' names. If one part's is wanted, all of that job's are here.
   * @param hasManifests wanted or not
   * @param draftsOfClaims the tags of claims that are not whole yet
   */
  public record View(
      List<Claim> claims,
      Map<String, Manifest> manifests,
      boolean hasManifests,
      List<String> draftsOfClaims) {
    public static final View EMPTY = new View(List.of(), Map.of(), false, List.of());

    public List<Account> accounts() {
      return Stream.<Account>concat(claims.stream(), manifests.values().stream()).toList();
    }
  }

  private record Version(String name, Location.Status status) {}

  private record Glance(String wholeKey, boolean wanted) {}

  /** A file is not the one that was listed. */
  private static final class Changed extends IOException {
    private static final long serialVersionUID = 1;
  }

  private final Location folder;
  private final Interest interest;
  private final Map<Version, Glance> glances = new ConcurrentHashMap<>();
  private final Map<Version, Account> parsed = new ConcurrentHashMap<>();

  public Ledger(Location folder, Interest interest) {
    this.folder = folder;
    this.interest = interest;
  }

  /** With an interest in no manifest. */
  public Ledger(Location folder) {
    this(folder, (_, _) -> false);
  }

  /** Lets a later claim and manifest be written sooner. */
  public static void preload() {
    Json.preload(Claim.Stored.class);
    Json.preload(Manifest.Stored.class);
  }

  /** Whether a file or folder of that name is a job's own record, or a draft. */
  public static boolean isBookkeeping(String name) {
    return name.startsWith(Claim.PREFIX)
        || name.startsWith(Manifest.PREFIX)
        || name.startsWith(Job.INVALID_ROWS);
  }

  /** Saves reading back what the caller has just written. */
  public void remember(Claim claim) throws IOException {
    Location.Status status = folder.resolve(claim.fileName()).status();
    if (status != null) {
      parsed.put(new Version(claim.fileName(), status), claim);
    }
  }

  /**
   * Ends another run's claim, unless that run has since claimed more than this ledger has seen. It
   * may write drafts until it finds the claim gone.
   */
  public void drop(Claim claim) throws IOException {
    claim.discardDrafts(folder);
    deleteAsSeen(claim.fileName(), claim);
    claim.discardDrafts(folder);
  }

  /** Removes the file, unless it has changed since this ledger read the account from it. */
  public void deleteAsSeen(String name, Account account) throws IOException {
    for (var seen : parsed.entrySet()) {
      if (seen.getKey().name.equals(name) && seen.getValue().equals(account)) {
        folder.resolve(name).delete(seen.getKey().status);
      }
    }
  }

  /** For a folder above one that is used, such as a home that can only be passed through. */
  public View readIfListable() throws IOException, InterruptedException {
    Map<String, Location.Status> claims;
    try {
      claims = folder.list(Claim.PREFIX);
    } catch (AccessDeniedException unlistable) {
      return View.EMPTY;
    }
    return read(claims);
  }

  /**
   * A run's claim goes only once its manifest is there. So by listing the claims first, this finds
   * one of the two for every file that could be seen before it was called.
   */
  public View read() throws IOException, InterruptedException {
    return read(folder.list(Claim.PREFIX));
  }

  /** For a caller that has no way to pass on an interrupt but as a failure to read. */
  public View readOrFail(boolean mustList) throws IOException {
    try {
      return mustList ? read() : readIfListable();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted");
    }
  }

  public List<Claim> claims() throws IOException {
    return parseClaims(folder.list(Claim.PREFIX));
  }

  private List<Claim> parseClaims(Map<String, Location.Status> listing) throws IOException {
    List<Claim> claims = new ArrayList<>();
    for (var entry : listing.entrySet()) {
      Claim claim =
          Claim.isClaim(entry.getKey())
              ? claim(new Version(entry.getKey(), entry.getValue()))
              : null;
      if (claim != null) {
        claims.add(claim);
      }
    }
    return claims;
  }

  private View read(Map<String, Location.Status> listing) throws IOException, InterruptedException {
    List<Claim> claims = parseClaims(listing);
    List<String> drafts = listing.keySet().stream().filter(Claim::isDraftOfClaim).toList();
    while (true) {
      List<Version> versions =
          folder.list(Manifest.PREFIX).entrySet().stream()
              .filter(entry -> Manifest.isManifest(entry.getKey()))
              .map(entry -> new Version(entry.getKey(), entry.getValue()))
              .toList();
      try {
        return new View(claims, wanted(versions), !versions.isEmpty(), drafts);
      } catch (Changed replacedMeanwhile) {
        // What has taken its place may not have been listed.
      }
    }
  }

  /** Null if it has gone since it was listed. */
  private @Nullable Claim claim(Version listed) throws IOException {
    try {
      return (Claim) whole(listed, Claim::parse);
    } catch (Changed e) {
      Location.Status now = folder.resolve(listed.name).status();
      return now == null ? null : claim(new Version(listed.name, now));
    }
  }

  private Map<String, Manifest> wanted(List<Version> versions)
      throws IOException, InterruptedException {
    List<Version> unseen = versions.stream().filter(each -> !glances.containsKey(each)).toList();
    if (unseen.size() >= MANY) {
      Parallel.forEach(unseen, this::glance);
    }
    Set<String> jobs = new HashSet<>();
    for (Version version : versions) {
      Glance glance = glance(version);
      if (glance.wanted) {
        jobs.add(glance.wholeKey);
      }
    }
    Map<String, Manifest> manifests = new TreeMap<>();
    for (Version version : versions) {
      if (jobs.contains(glance(version).wholeKey)) {
        manifests.put(version.name, (Manifest) whole(version, Manifest::parse));
      }
    }
    return manifests;
  }

  private Glance glance(Version version) throws IOException, InterruptedException {
    Glance glance = glances.get(version);
    if (glance == null) {
      Manifest.Head head = open(version, Manifest.Head::parse);
      boolean wanted = interest.wants(head, () -> (Manifest) whole(version, Manifest::parse));
      if (!wanted) {
        parsed.remove(version);
      }
      glance = new Glance(head.job().wholeKey(), wanted);
      glances.put(version, glance);
    }
    return glance;
  }

  private Account whole(Version version, BiFunction<Location, byte[], Account> parser)
      throws IOException {
    Account account = parsed.get(version);
    if (account == null) {
      account = open(version, (file, in) -> parser.apply(file, in.readAllBytes()));
      // Runs delete the files of the runs that they replace, so no name may lead out of the folder.
      if (!(account instanceof Claim claim ? claim.changes() : account.names().stream())
          .allMatch(Ledger::isBelow)) {
        throw Json.damaged(folder.resolve(version.name).toString());
      }
      parsed.put(version, account);
    }
    return account;
  }

  @FunctionalInterface
  private interface Parser<T> {
    T parse(Location file, InputStream in) throws IOException;
  }

  /** NFS fails a read in its own way when another machine removes or replaces the file. */
  private <T> T open(Version version, Parser<T> parser) throws IOException {
    Location file = folder.resolve(version.name);
    T result;
    try (InputStream in = Channels.newInputStream(file.open())) {
      result = parser.parse(file, in);
    } catch (IOException e) {
      throw Objects.equals(file.status(), version.status) ? e : new Changed();
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw Json.damaged(file.toString());
    }
    if (!Objects.equals(file.status(), version.status)) {
      throw new Changed();
    }
    return result;
  }

  private static boolean isBelow(String name) {
    return !name.startsWith("/") && !("/" + name + "/").contains("/../");
  }
}
