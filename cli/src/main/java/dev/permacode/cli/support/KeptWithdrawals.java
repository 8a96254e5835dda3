package dev.permacode.cli.support;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.permacode.core.FileErrors;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.security.Credential;
import dev.permacode.store.Audience;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/**
 * A credential that has lost its list of withdrawn ones, as an old copy has, looks like one that
 * never had any. So a server keeps each list that it has been started with.
 */
public final class KeptWithdrawals {
  private KeptWithdrawals() {}

  /** Keeps the credential's lists in the folder, and adds those of its authority that are there. */
  public static Credential merge(Credential given, Path folder) throws IOException {
    String prefix =
        "withdrawn-"
            + UUID.nameUUIDFromBytes(given.authorities().getFirst().getPublicKey().getEncoded());
    Location kept = new LocalFile(folder);
    Credential merged = given;
    for (String name : kept.list(prefix).keySet()) {
      Path file = folder.resolve(name);
      try {
        Credential more =
            merged.withWithdrawals(Files.readString(file, ISO_8859_1), file.toString());
        merged = more.withdrawnCount() > merged.withdrawnCount() ? more : merged;
      } catch (PermacodeException damaged) {
        if (given.withdrawalLists().isEmpty()) {
          throw PermacodeException.invalid(
              file
                  + " is damaged, and the credential has no list of withdrawn ones. Append the authority's withdrawn.crl to the credential.");
        }
        Files.deleteIfExists(file);
      }
    }
    for (String list : given.withdrawalLists()) {
      byte[] bytes = list.getBytes(ISO_8859_1);
      keep(kept.resolve(prefix + "-" + UUID.nameUUIDFromBytes(bytes) + ".crl"), bytes);
    }
    return merged;
  }

  /** A full disk must not keep a server from starting. */
  private static void keep(Location file, byte[] list) {
    try {
      if (file.status() == null) {
        file.create(Audience.OWNER, list);
      }
    } catch (IOException e) {
      System.getLogger(KeptWithdrawals.class.getName())
          .log(
              System.Logger.Level.WARNING,
              "The list of withdrawn credentials could not be kept: " + FileErrors.reason(e) + ".");
    }
  }
}
