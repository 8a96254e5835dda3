package dev.permacode.consensus;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * A node's catalog folder: {@code lock}, {@code voters} (the roster), {@code raft/} (Ratis's own
 * files), and a {@code damaged-TIME/} for each time that something was set aside.
 */
final class CatalogFolder implements AutoCloseable {
  static final UUID GROUP = new UUID(0, 1);
  private static final Logger LOG = System.getLogger(CatalogFolder.class.getName());
  private static final String SET_ASIDE = "damaged-";
  private static final long ROSTER_MAGIC = 0x5043_564f_5445_5231L; // "PCVOTER1"

  private final Path root;
  private final FileChannel lock;

  CatalogFolder(Path folder) throws IOException {
    root = folder.toAbsolutePath();
    Files.createDirectories(root);
    lock =
        FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (!tryLock(lock)) {
      lock.close();
      throw PermacodeException.invalid(
          "Another node is using " + root + ". Give each node its own folder.");
    }
  }

  private static boolean tryLock(FileChannel file) throws IOException {
    try {
      return file.tryLock() != null;
    } catch (OverlappingFileLockException heldInThisProcess) {
      return false;
    }
  }

  Path raft() {
    return root.resolve("raft");
  }

  /** Holds the log's segments, and the term and vote in {@code raft-meta}. */
  Path log() {
    return raft().resolve(GROUP.toString()).resolve("current");
  }

  Path snapshots() {
    return log().resolveSibling("sm");
  }

  Path incomingSnapshots() {
    return log().resolveSibling("tmp");
  }

  /** The stored roster as it applies to this start, or the seeds' if none can be read. */
  Roster readRoster(Address self, List<Address> seeds) throws IOException {
    Path file = root.resolve("voters");
    if (!Files.exists(file)) {
      return Roster.ofSeeds(seeds);
    }
    long label = CheckedFile.labelIfIntact(file).orElse(0);
    if (label > ROSTER_MAGIC && label >>> Byte.SIZE == ROSTER_MAGIC >>> Byte.SIZE) {
      // The label's last character is the version of the whole folder, Ratis's files included.
      throw PermacodeException.tooNew("The catalog in " + root, label - ROSTER_MAGIC + 1, 1);
    } else if (label != ROSTER_MAGIC) {
      LOG.log(Level.WARNING, file + " is damaged, and will be written afresh.");
      return Roster.ofSeeds(seeds);
    }
    try (DataInputStream in = CheckedFile.open(file)) {
      Address before = new Address(in.readUTF(), in.readInt());
      Roster stored = Roster.read(in);
      if (stored.size() != seeds.size()) {
        throw PermacodeException.invalid(
            "The catalog in "
                + root
                + " has "
                + stored.size()
                + " voters, but these seeds make "
                + seeds.size()
                + ". Give as many seeds as when the cluster was first started.");
      }
      return stored.restarted(before, self, seeds);
    }
  }

  /** Replaces a stored roster only if it differs, so that a node with a full disk can start. */
  void keepRoster(Address self, Roster roster) throws IOException {
    try (DataInputStream in = CheckedFile.open(root.resolve("voters"))) {
      if (new Address(in.readUTF(), in.readInt()).equals(self) && Roster.read(in).equals(roster)) {
        // The last process may have died between the rename and its sync.
        sync(root);
        return;
      }
    }
    writeRoster(self, roster);
  }

  void writeRoster(Address self, Roster roster) {
    try {
      CheckedFile.write(
          root.resolve("voters"),
          ROSTER_MAGIC,
          out -> {
            out.writeUTF(self.host());
            out.writeInt(self.port());
            roster.write(out);
          });
    } catch (IOException failure) {
      throw Failures.disk(root, failure);
    }
  }

  /** Makes a new place for damaged files, which are kept for a person to look at. */
  Path newSetAside() throws IOException {
    return Files.createTempDirectory(root, SET_ASIDE + System.currentTimeMillis() + "-");
  }

  boolean hasSetAside() throws IOException {
    return list(root).stream().anyMatch(path -> name(path).startsWith(SET_ASIDE));
  }

  /** Makes the path to the log durable. Ratis syncs files, but never a directory. */
  void syncTree() throws IOException {
    sync(snapshots());
    for (Path folder = log(); folder != null; folder = folder.getParent()) {
      // The node's folder and the one that holds it may be as new as this one.
      if (folder.getNameCount() >= root.getNameCount() - 2 && Files.isReadable(folder)) {
        sync(folder);
      }
    }
  }

  static void sync(Path fileOrFolder) throws IOException {
    try (FileChannel channel = FileChannel.open(fileOrFolder)) {
      channel.force(true);
    }
  }

  /** What a folder holds, sorted; nothing if it does not exist. */
  static List<Path> list(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.sorted().toList();
    }
  }

  static String name(Path path) {
    return String.valueOf(path.getFileName());
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
