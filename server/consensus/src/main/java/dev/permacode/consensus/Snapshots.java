package dev.permacode.consensus;

import dev.permacode.core.PermacodeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.jspecify.annotations.Nullable;

/**
 * The state machine's snapshot, as one {@link CheckedFile} named {@code snapshot.TERM_INDEX}. Its
 * label is made from the same two numbers, so that a changed name is noticed.
 */
final class Snapshots implements StateMachineStorage {
  private static final Pattern NAME = Pattern.compile("snapshot\\.([0-9]{1,18})_([0-9]{1,18})");

  private final Path folder;
  private volatile @Nullable SingleFileSnapshotInfo latest;

  Snapshots(Path folder) {
    this.folder = folder;
  }

  /** Finds the latest snapshot on disk, and checks it. */
  @Nullable SingleFileSnapshotInfo load() throws IOException {
    SingleFileSnapshotInfo found = null;
    for (Path file : CatalogFolder.list(folder)) {
      Matcher name = NAME.matcher(CatalogFolder.name(file));
      if (name.matches() && (found == null || Long.parseLong(name.group(2)) > found.getIndex())) {
        found =
            describe(
                file,
                TermIndex.valueOf(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))));
      }
    }
    if (found != null) {
      check(found);
    }
    latest = found;
    return found;
  }

  static void check(SnapshotInfo snapshot) throws IOException {
    Path file = snapshot.getFiles().getFirst().getPath();
    if (!CheckedFile.isIntact(file, label(snapshot.getTermIndex()))) {
      throw PermacodeException.damaged(file + " fails its checksum");
    }
  }

  void write(TermIndex at, StateMachine machine) throws IOException {
    Path file = folder.resolve("snapshot." + at.getTerm() + "_" + at.getIndex());
    CheckedFile.write(file, label(at), machine::snapshot);
    latest = describe(file, at);
    for (Path older : CatalogFolder.list(folder)) {
      if (!older.equals(file)) {
        Files.delete(older);
      }
    }
  }

  private static long label(TermIndex at) {
    return Long.rotateLeft(at.getTerm(), 40) ^ at.getIndex();
  }

  private static SingleFileSnapshotInfo describe(Path file, TermIndex at) {
    return new SingleFileSnapshotInfo(new FileInfo(file, null), at);
  }

  @Override
  public @Nullable SingleFileSnapshotInfo getLatestSnapshot() {
    return latest;
  }

  @Override
  public void init(RaftStorage storage) {}

  @Override
  public void format() {}

  @Override
  public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) {}
}
