package dev.permacode.cli.commands;

import dev.permacode.cli.local.LoopbackWitness;
import dev.permacode.cli.local.MountTable;
import dev.permacode.cli.support.Folders;
import dev.permacode.core.env.Address;
import dev.permacode.pipeline.support.UsageException;
import dev.permacode.server.witness.LocationStore;
import dev.permacode.server.witness.Witness;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import dev.permacode.store.Locations;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a cluster writes down how far it is, so that a restore of its disks shows. */
final class WitnessOption {
  static final String NAME = "--witness";

  @Option(
      names = NAME,
      paramLabel = "DIR|URL",
      description =
          "Storage that all nodes share, and that no restore of their disks touches. Default:"
              + " $PERMACODE_WITNESS, or on loopback the user's state folder.")
  @Nullable String place;

  /** Spelled so that it means the same in any working folder. Refuses one inside the data. */
  Optional<String> outside(Path data) throws IOException {
    UsageException.check(!"".equals(place), "--witness is empty.");
    String given = place != null ? place : System.getenv().getOrDefault("PERMACODE_WITNESS", "");
    UsageException.check(
        !given.equals("none"),
        "Every cluster needs a witness, so 'none' is no longer taken. Give every node --witness DIR or URL: storage that all of them share, and that no restore of their disks touches. A cluster that had none takes it up at its next start. See docs/history.md.");
    if (given.isEmpty()) {
      return Optional.empty();
    }
    Location location = Locations.of(given);
    if (!(location instanceof LocalFile)) {
      return Optional.of(given);
    }
    UsageException.check(
        !Folders.real(Path.of(given)).startsWith(Folders.real(data)),
        "The witness %s would be restored along with %s. Put it elsewhere.".formatted(given, data));
    return Optional.of(Path.of(given).toAbsolutePath().toString());
  }

  Witness open(Path data, InetSocketAddress listen, Address firstSeed) throws IOException {
    Optional<String> given = outside(data);
    if (given.isEmpty()) {
      UsageException.check(
          listen.getAddress().isLoopbackAddress(),
          "Give --witness DIR or URL: storage that all nodes share, and that no restore of their"
              + " disks touches. See docs/history.md.");
      return LoopbackWitness.of(firstSeed, data);
    }

    Location folder = Locations.of(given.get());
    Witness named =
        Witness.named(
            new LocationStore(
                folder,
                () ->
                    folder instanceof LocalFile
                        && MountTable.SYSTEM.lacksMountOf(Path.of(given.get()))));
    return folder instanceof LocalFile
            && !listen.getAddress().isLoopbackAddress()
            && shareAFileSystem(Path.of(given.get()), data.resolve("catalog"))
        ? named.onTheNodesDisk()
        : named;
  }

  /** An empty mount point is not where the witness will be. */
  private static boolean shareAFileSystem(Path witness, Path catalog) throws IOException {
    return Files.isDirectory(witness)
        && !MountTable.SYSTEM.lacksMountOf(witness)
        && deviceOf(witness).equals(deviceOf(catalog));
  }

  /** That of the nearest folder that is there. */
  private static Object deviceOf(Path folder) throws IOException {
    Path nearest = folder.toAbsolutePath();
    while (!Files.exists(nearest)) {
      nearest = Objects.requireNonNull(nearest.getParent());
    }
    return Files.getAttribute(nearest, "unix:dev");
  }
}
