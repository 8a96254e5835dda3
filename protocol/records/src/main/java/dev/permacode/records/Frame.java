package dev.permacode.records;

import dev.permacode.core.Bytes;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Disk;
import dev.permacode.core.wire.Codec;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.records.legacy.Format1;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * How everything stored ends: a record, its length (u32), the format version (u32), the magic
 * "PRMC", and a CRC32C (u32) of all four. The checksum comes before the version, so that damage is
 * never taken for a later release. The version is the lowest {@link FormatLevel} that can read the
 * record.
 */
public final class Frame {
  private static final int MAGIC = 0x434D5250;
  private static final int TRAILER = 4 * Integer.BYTES;
  private static final int MAX_RECORD_BYTES = 1 << 28;

  /** The most memory that a damaged length can cost. */
  private static final int UNCHECKED_BYTES = 256 << 10;

  private Frame() {}

  /** For a record that any cluster may store. */
  public static <T> byte[] encode(Class<T> type, T record) {
    return encode(type, record, FormatLevel.OLDEST);
  }

  /** Refuses a record that a cluster at this level may not store yet. */
  public static <T> byte[] encode(Class<T> type, T record, int level) {
    FormatLevel.requireAllowed(type, record, level);
    byte[] payload = Codec.encode(type, record);
    int end = payload.length;
    byte[] frame = Arrays.copyOf(payload, end + TRAILER);
    Bytes.setInt(frame, end, payload.length);
    Bytes.setInt(frame, end + 4, Codec.levelOf(type, record));
    Bytes.setInt(frame, end + 8, MAGIC);
    Bytes.setInt(frame, end + 12, Bytes.checksum(frame, 0, end + 12));
    return frame;
  }

  public static <T> T decode(Class<T> type, byte[] frame, String name) {
    int end = frame.length - TRAILER;
    if (end < 0
        || Bytes.getInt(frame, end + 8) != MAGIC
        || Bytes.getInt(frame, end + 12) != Bytes.checksum(frame, 0, end + 12)) {
      throw damaged(name);
    }
    int version = Bytes.getInt(frame, end + 4);
    FormatLevel.requireKnown(name, version);
    if (version < 1) {
      throw new PermacodeException(
          Kind.TOO_OLD,
          "%s has format version %d, and this release reads from 1 on.".formatted(name, version));
    }
    try {
      return version == 1 ? Format1.read(type, frame, end) : Codec.decode(type, frame, 0, end);
    } catch (PermacodeException e) {
      throw new PermacodeException(e.kind(), name + " can't be read. " + e.getMessage(), e);
    }
  }

  /** Reads the frame at the end of a file. */
  public static <T> T read(Class<T> type, Disk.File file, String name) {
    return decode(type, bytesAtEndOf(file, name), name);
  }

  /** The same frame, for {@link #decode}. */
  public static byte[] bytesAtEndOf(Disk.File file, String name) {
    long end = file.size() - TRAILER;
    if (end < 0) {
      throw damaged(name);
    }
    byte[] trailer = new byte[TRAILER];
    file.read(end, trailer, 0, TRAILER);
    int length = Bytes.getInt(trailer, 0);
    if (Bytes.getInt(trailer, 8) != MAGIC
        || length < 0
        || length > Math.min(end, MAX_RECORD_BYTES)
        || (length > UNCHECKED_BYTES
            && !hasChecksum(file, end - length, Bytes.getInt(trailer, 12)))) {
      throw damaged(name);
    }
    byte[] frame = new byte[length + TRAILER];
    file.read(end - length, frame, 0, frame.length);
    return frame;
  }

  private static boolean hasChecksum(Disk.File file, long start, int expected) {
    CRC32C crc = new CRC32C();
    byte[] buffer = new byte[UNCHECKED_BYTES];
    long end = file.size() - Integer.BYTES;
    for (long at = start; at < end; at += buffer.length) {
      int length = (int) Math.min(buffer.length, end - at);
      file.read(at, buffer, 0, length);
      crc.update(buffer, 0, length);
    }
    return (int) crc.getValue() == expected;
  }

  private static PermacodeException damaged(String name) {
    return PermacodeException.damaged(name + " is damaged.");
  }
}
