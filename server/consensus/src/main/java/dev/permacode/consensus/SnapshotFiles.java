package dev.permacode.consensus;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Scheduler;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The files {@code snapshot-NUMBER}. Each has the state machine's bytes, the ids of its {@link
 * Archive}'s files, and its {@link Terms}, and counts only while the log describes it.
 */
final class SnapshotFiles {
  private static final String PREFIX = "snapshot-";

  /** Follows the ids and their count, from format 4 on: "PCSEALS1". */
  private static final long IDS_LABEL = 0x5043_5345_414c_5331L;

  private static final int IDS_FOOTER_BYTES = Integer.BYTES + Long.BYTES;

  private final Scheduler scheduler;
  private final Disk disk;
  private final Set<String> drafts = ConcurrentHashMap.newKeySet();

  SnapshotFiles(Scheduler scheduler, Disk disk) {
    this.scheduler = scheduler;
    this.disk = disk;
  }

  static String name(long file) {
    return PREFIX + HexFormat.of().toHexDigits(file);
  }

  Draft newDraft() {
    return new Draft();
  }

  Disk.File open(Snapshot snapshot) {
    return disk.openUncached(name(snapshot.file()));
  }

  /** Reads it from the disk. A read that fails is thrown, since the bytes may well be right. */
  boolean isIntact(Snapshot snapshot) {
    String name = name(snapshot.file());
    return snapshot.equals(Snapshot.NONE)
        || (disk.size(name).equals(OptionalLong.of(snapshot.bytes()))
            && FileStream.checksum(disk, name, snapshot.bytes()) == snapshot.checksum());
  }

  /** Of an intact snapshot. */
  List<Position> termStarts(Snapshot snapshot) {
    if (snapshot.equals(Snapshot.NONE)) {
      return List.of();
    }
    try (Disk.File file = open(snapshot)) {
      return Terms.startsIn(tail(file, trailerBytes(file)));
    }
  }

  static InputStream state(Disk.File file) {
    return new FileStream(file, file.size() - trailerBytes(file) - idsBytes(file));
  }

  static byte[] listOf(List<Long> sealedFiles) {
    ByteBuffer bytes = ByteBuffer.allocate(sealedFiles.size() * Long.BYTES + IDS_FOOTER_BYTES);
    sealedFiles.forEach(bytes::putLong);
    return bytes.putInt(sealedFiles.size()).putLong(IDS_LABEL).array();
  }

  /** Of an intact snapshot. */
  List<Long> sealedFiles(Snapshot snapshot) {
    if (snapshot.equals(Snapshot.NONE)) {
      return List.of();
    }
    try (Disk.File file = open(snapshot)) {
      int length = idsBytes(file);
      ByteBuffer ids = tail(file, trailerBytes(file) + length);
      return Stream.generate(ids::getLong)
          .limit(Math.max(0, length - IDS_FOOTER_BYTES) / Long.BYTES)
          .toList();
    }
  }

  private static int idsBytes(Disk.File file) {
    int fromEnd = trailerBytes(file) + IDS_FOOTER_BYTES;
    if (file.size() < fromEnd) {
      return 0;
    }
    ByteBuffer footer = tail(file, fromEnd);
    int count = footer.getInt();
    return footer.getLong() == IDS_LABEL ? count * Long.BYTES + IDS_FOOTER_BYTES : 0;
  }

  private static int trailerBytes(Disk.File file) {
    return file.size() < Terms.FOOTER_BYTES
        ? 0
        : Terms.trailerBytes(tail(file, Terms.FOOTER_BYTES));
  }

  private static ByteBuffer tail(Disk.File file, int length) {
    byte[] bytes = new byte[length];
    file.read(file.size() - length, bytes, 0, length);
    return ByteBuffer.wrap(bytes);
  }

  /** The files that are not being written. Ask the log what it needs after this, not before. */
  List<String> finished() {
    return disk.list().stream()
        .filter(name -> name.startsWith(PREFIX) && !drafts.contains(name))
        .toList();
  }

  /** A snapshot that is being written. Close it once the log has taken it, or to give it up. */
  final class Draft extends OutputStream {
    private final long number = scheduler.randomLong();
    private final CRC32C checksum = new CRC32C();
    private final Disk.File file;
    private long bytes;
    private boolean finished;

    private Draft() {
      drafts.add(name(number));
      try {
        file = disk.create(name(number));
      } catch (PermacodeException e) {
        drafts.remove(name(number));
        throw e;
      }
    }

    long bytes() {
      return bytes;
    }

    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] from, int offset, int length) {
      file.write(bytes, from, offset, length);
      checksum.update(from, offset, length);
      bytes += length;
    }

    /** Returns once the file and its name would survive a power loss. */
    Snapshot finish(Position at, Roster roster) {
      file.sync();
      disk.syncDirectory();
      finished = true;
      return new Snapshot(at, roster, number, bytes, (int) checksum.getValue());
    }

    @Override
    public void close() {
      drafts.remove(name(number));
      file.close();
      if (!finished) {
        disk.delete(name(number));
      }
    }
  }
}
