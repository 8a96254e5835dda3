package dev.permacode.consensus;

import dev.permacode.core.Bytes;
import dev.permacode.core.Digests;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Permits;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The files {@code sealed-ID}. Each has a table and then its parts. An entry of the table is a
 * part's offset, its length, and its CRC32C mixed with the id and its number, as three u32. An only
 * voter has no other to copy from, so it keeps a <em>twin</em> of each.
 */
final class ArchiveFiles implements Archive {
  private static final System.Logger LOG = System.getLogger(ArchiveFiles.class.getName());
  private static final String PREFIX = "sealed-";
  private static final String TWIN = ".twin";
  static final String DRAFT = "sealing.tmp";
  private static final int ENTRY_BYTES = 3 * Integer.BYTES;

  private final Voter voter;
  private final Disk disk;

  /** Held while files are made or deleted. */
  private final Permits changing;

  /** Those that are needed, and that this run has made or found in its snapshot. */
  private final Set<Long> needed = new ConcurrentSkipListSet<>();

  private final Set<Long> damaged = new ConcurrentSkipListSet<>();

  /** The files of the last snapshot that a leader has sent. Guarded by {@link #changing}. */
  private List<Long> incoming = List.of();

  private long incomingIndex;
  private volatile boolean mayHaveDraft = true;

  ArchiveFiles(Voter voter, Disk disk, List<Long> ofSnapshot) {
    this.voter = voter;
    this.disk = disk;
    this.changing = new Permits(voter.scheduler, 1);
    needed.addAll(ofSnapshot);
    Set<String> present = ofSnapshot.isEmpty() ? Set.of() : Set.copyOf(disk.list());
    ofSnapshot.stream().filter(id -> !present.contains(name(id))).forEach(damaged::add);
  }

  static String name(long id) {
    return PREFIX + HexFormat.of().toHexDigits(id);
  }

  @Override
  public int smallestFileBytes() {
    return voter.setup.batchBytes() / 16;
  }

  @Override
  public void write(long id, List<byte[]> parts) {
    int offset = parts.size() * ENTRY_BYTES;
    byte[] file = new byte[offset + parts.stream().mapToInt(part -> part.length).sum()];
    for (int number = 0; number < parts.size(); number++) {
      byte[] part = parts.get(number);
      Bytes.setInt(file, number * ENTRY_BYTES, offset);
      Bytes.setInt(file, number * ENTRY_BYTES + 4, part.length);
      Bytes.setInt(file, number * ENTRY_BYTES + 8, checksum(id, number, part));
      System.arraycopy(part, 0, file, offset, part.length);
      offset += part.length;
    }
    store(id, file);
    keepTwinIfAlone(id);
  }

  private void keepTwinIfAlone(long id) {
    try {
      if (voter.read(voter.log::roster).voters().size() == 1 && readTwin(id).isEmpty()) {
        byte[] bytes = read(id);
        changing.run(() -> replace(name(id) + TWIN, id, bytes));
      }
    } catch (PermacodeException theNextCheckTriesAgain) {
      LOG.log(
          Level.WARNING,
          "There is no second copy of " + name(id) + ". " + theNextCheckTriesAgain.getMessage());
    }
  }

  Optional<byte[]> readTwin(long id) {
    try {
      return Optional.of(readWhole(name(id) + TWIN, id));
    } catch (PermacodeException missingOrDamaged) {
      return Optional.empty();
    }
  }

  private static int checksum(long id, int number, byte[] part) {
    return Bytes.checksum(part, 0, part.length) ^ (int) Digests.fold(id, number);
  }

  /** Takes a whole file. Returns once it has been read back, and would survive a power loss. */
  void store(long id, byte[] bytes) {
    try {
      changing.run(
          () -> {
            replace(name(id), id, bytes);
            needed.add(id);
            damaged.remove(id);
          });
    } catch (PermacodeException failure) {
      dropDraftIfLogIsEmpty();
      throw failure;
    }
  }

  /** The applier, which tidies otherwise, sleeps until the log has something, and it may never. */
  private void dropDraftIfLogIsEmpty() {
    try {
      if (voter.read(voter.log::isEmpty)) {
        dropDraft();
      }
    } catch (PermacodeException nextTime) {
      LOG.log(Level.DEBUG, nextTime.getMessage());
    }
  }

  private void replace(String name, long id, byte[] bytes) {
    mayHaveDraft = true;
    disk.delete(DRAFT);
    try (Disk.File file = disk.create(DRAFT)) {
      file.write(0, bytes, 0, bytes.length);
      file.sync();
    }
    readWhole(DRAFT, id);
    disk.rename(DRAFT, name);
    disk.syncDirectory();
    mayHaveDraft = false;
  }

  /** Deletes what a crash or a failed write has left. */
  void dropDraft() {
    if (mayHaveDraft) {
      changing.run(
          () -> {
            if (disk.size(DRAFT).isPresent()) {
              disk.delete(DRAFT);
            }
            mayHaveDraft = false;
          });
    }
  }

  @Override
  public List<byte[]> read(long id, int first, int count) {
    try (Disk.File file = disk.open(name(id))) {
      long size = file.size();
      return IntStream.range(first, first + count)
          .mapToObj(number -> part(id, number, size, (at, length) -> range(file, at, length)))
          .toList();
    } catch (PermacodeException failure) {
      throw noteDamage(id, failure);
    }
  }

  /** The whole file as it is on the disk, with every part checked. */
  byte[] read(long id) {
    try {
      return readWhole(name(id), id);
    } catch (PermacodeException failure) {
      throw noteDamage(id, failure);
    }
  }

  private byte[] readWhole(String name, long id) {
    try (Disk.File file = disk.openUncached(name)) {
      byte[] all = range(file, 0, Math.toIntExact(file.size()));
      Ranges ranges = (offset, length) -> Arrays.copyOfRange(all, offset, offset + length);
      // The table ends where the first part begins.
      for (int number = 0; number == 0 || number * ENTRY_BYTES < Bytes.getInt(all, 0); number++) {
        part(id, number, all.length, ranges);
      }
      return all;
    }
  }

  private interface Ranges {
    byte[] read(int offset, int length);
  }

  private static byte[] range(Disk.File file, int offset, int length) {
    byte[] bytes = new byte[length];
    file.read(offset, bytes, 0, length);
    return bytes;
  }

  private static byte[] part(long id, int number, long size, Ranges file) {
    if ((number + 1L) * ENTRY_BYTES <= size) {
      byte[] entry = file.read(number * ENTRY_BYTES, ENTRY_BYTES);
      int offset = Bytes.getInt(entry, 0);
      int length = Bytes.getInt(entry, 4);
      if (offset >= 0 && length >= 0 && (long) offset + length <= size) {
        byte[] part = file.read(offset, length);
        if (checksum(id, number, part) == Bytes.getInt(entry, 8)) {
          return part;
        }
      }
    }
    throw PermacodeException.damaged("It is damaged.");
  }

  private PermacodeException noteDamage(long id, PermacodeException failure) {
    String what = "This catalog voter can't read " + name(id) + ". " + failure.getMessage();
    if (needed.contains(id) && damaged.add(id)) {
      LOG.log(Level.WARNING, what);
      // The state machine's readers hold its monitor, which is also taken under the voter's.
      voter.scheduler.execute(() -> voter.change(() -> {}));
    }
    return PermacodeException.unavailable(what);
  }

  boolean has(long id) {
    return needed.contains(id) && !damaged.contains(id);
  }

  List<Long> damaged() {
    return List.copyOf(damaged);
  }

  /** Rereads every file, and returns the names of those that are damaged. */
  List<String> check() {
    List<String> found = new ArrayList<>();
    for (long id : needed) {
      if (!recheck(id) && needed.contains(id)) {
        found.add(name(id));
      } else if (needed.contains(id)) {
        keepTwinIfAlone(id);
      }
    }
    return found;
  }

  /** Returns whether the file is sound. A read may have failed for a reason that has passed. */
  boolean recheck(long id) {
    try {
      read(id);
      damaged.remove(id);
      return true;
    } catch (PermacodeException noted) {
      return false;
    }
  }

  /** Keeps the files of a snapshot that may yet be installed. */
  void expect(Position snapshot, List<Long> ids) {
    changing.run(
        () -> {
          incoming = ids;
          incomingIndex = snapshot.index();
        });
  }

  /** Deletes the files that a snapshot has no use for, if no later one has been installed. */
  void keepOnly(Snapshot saved, List<Long> ids) {
    changing.run(
        () -> {
          if (saved.equals(voter.read(voter.log::snapshot))) {
            Set<Long> kept = new HashSet<>(ids);
            kept.addAll(incomingIndex > saved.at().index() ? incoming : List.of());
            needed.retainAll(kept);
            damaged.retainAll(kept);
            Set<String> names = kept.stream().map(ArchiveFiles::name).collect(Collectors.toSet());
            disk.list().stream()
                .filter(name -> name.startsWith(PREFIX) && !names.contains(name.replace(TWIN, "")))
                // A snapshot that was set aside may name any of them.
                .filter(_ -> !voter.folder.hasSetAside())
                .forEach(disk::delete);
          }
        });
  }
}
