package dev.permacode.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.cli.support.StateFolder;
import dev.permacode.core.FileErrors;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.pipeline.support.UsageException;
import dev.permacode.server.witness.Witness;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The witness of a node on loopback that names none: a folder for its first seed, in the user's
 * state folder. It also links to each node's folder. All of them are on this machine, so once they
 * are gone the cluster is, and the same ports take a new one with a plain {@code init}.
 */
public final class LoopbackWitness {
  private static final String LINK = "node-";
  private static final String WAYS_OUT = " Set XDG_STATE_HOME, or give --witness DIR.";

  private LoopbackWitness() {}

  public static Witness of(Address firstSeed, Path nodeFolder) {
    Path folder =
        StateFolder.find(System.getenv())
            .orElseThrow(
                () -> new UsageException("There is no state folder for the witness." + WAYS_OUT))
            .resolve("witness")
            .resolve(firstSeed.toString().replaceAll("[^\\w.-]", "-"));
    Path node = nodeFolder.toAbsolutePath();
    Path link = folder.resolve(LINK + UUID.nameUUIDFromBytes(node.toString().getBytes(UTF_8)));
    try {
      Files.createDirectories(folder);
      if (!Files.isSymbolicLink(link)) {
        Files.createSymbolicLink(link, node);
      }
    } catch (IOException e) {
      throw new UsageException(
          "Can't keep the witness in %s: %s.%s".formatted(folder, FileErrors.reason(e), WAYS_OUT));
    }
    return Witness.byDefault(new SeedFolders(folder), () -> hasAMember(folder));
  }

  /** Forgets the folders that are gone. */
  private static boolean hasAMember(Path folder) {
    try (Stream<Path> files = Files.list(Files.createDirectories(folder))) {
      List<Path> links = files.filter(Files::isSymbolicLink).toList();
      if (links.stream().anyMatch(LocalNode::hasJoined)) {
        return true;
      }
      for (Path link : links.stream().filter(Files::notExists).toList()) {
        Files.deleteIfExists(link);
      }
      return false;
    } catch (IOException e) {
      throw PermacodeException.unavailable(
          "Can't list the witness %s: %s.".formatted(folder, FileErrors.reason(e)));
    }
  }
}
