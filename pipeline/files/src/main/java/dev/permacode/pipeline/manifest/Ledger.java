package dev.permacode.pipeline.manifest;

import dev.permacode.formats.store.Location;
import dev.permacode.pipeline.support.Json;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A folder's claims and manifests. It may be read again, and then parses only what has changed. */
public final class Ledger {
  /**
   * What one reading found.
   *
   * @param manifests by their files' names
   * @param draftsOfClaims the tags of claims that are not whole yet
   */
  public record View(
      List<Claim> claims, Map<String, Manifest> manifests, List<String> draftsOfClaims) {
    public List<Account> accounts() {
      return Stream.<Account>concat(claims.stream(), manifests.values().stream()).toList();
    }
  }

  private record Parsed(Location.Status status, Account account) {}

  private final Location folder;
  private final Map<String, Parsed> parsed = new HashMap<>();

  public Ledger(Location folder) {
    this.folder = folder;
  }

  /** Lets a later claim and manifest be written sooner. */
  public static void preload() {
    Json.preload(Claim.Stored.class);
    Json.preload(Manifest.Stored.class);
  }

  /** Whether a file or folder of that name is the ledger's, or a draft. */
  public static boolean isBookkeeping(String name) {
    return name.startsWith(Claim.PREFIX) || name.startsWith(Manifest.PREFIX);
  }

  /** Saves reading back what the caller has just written. */
  public void remember(Claim claim) throws IOException {
    Location.Status status = folder.resolve(claim.fileName()).status();
    if (status != null) {
      parsed.put(claim.fileName(), new Parsed(status, claim));
    }
  }

  /**
   * A run's claim goes only once its manifest is there. So by listing the claims first, this finds
   * one of the two for every file that could be seen before it was called.
   */
  public View read() throws IOException {
    View view = new View(new ArrayList<>(), new TreeMap<>(), new ArrayList<>());
    for (var entry : folder.list(Claim.PREFIX).entrySet()) {
      if (Claim.isDraftOfClaim(entry.getKey())) {
        view.draftsOfClaims.add(entry.getKey());
      } else if (Claim.isClaim(entry.getKey())
          && read(entry, Claim::parse) instanceof Claim claim) {
        view.claims.add(claim);
      }
    }
    for (var entry : folder.list(Manifest.PREFIX).entrySet()) {
      if (Manifest.isManifest(entry.getKey())
          && read(entry, Manifest::parse) instanceof Manifest manifest) {
        view.manifests.put(entry.getKey(), manifest);
      }
    }
    return view;
  }

  /** Null if it has gone since it was listed. */
  private @Nullable Account read(
      Map.Entry<String, Location.Status> entry, BiFunction<Location, byte[], Account> parser)
      throws IOException {
    Parsed known = parsed.get(entry.getKey());
    if (known != null && known.status.equals(entry.getValue())) {
      return known.account;
    }
    Location file = folder.resolve(entry.getKey());
    Account account;
    try (InputStream in = Channels.newInputStream(file.open())) {
      account = parser.apply(file, in.readAllBytes());
    } catch (NoSuchFileException gone) {
      if (file.status() != null) {
        throw gone;
      }
      return null;
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw Json.damaged(file.toString());
    }
    // Runs delete the files of the runs that they replace, so no name may lead out of the folder.
    if (!account.names().stream().allMatch(Ledger::isBelow)) {
      throw Json.damaged(file.toString());
    }
    parsed.put(entry.getKey(), new Parsed(entry.getValue(), account));
    return account;
  }

  private static boolean isBelow(String name) {
    return !name.startsWith("/") && !("/" + name + "/").contains("/../");
  }
}
