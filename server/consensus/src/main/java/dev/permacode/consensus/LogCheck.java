package dev.permacode.consensus;

import dev.permacode.core.PermacodeException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;

/**
 * Reads a voter's files before Ratis does. Ratis refuses to start on the torn write that a power
 * loss leaves, yet takes a flipped length or a missing segment for the end of the log.
 *
 * <p>A segment is "RaftLog1", then records, then zeros. A record is a varint length, an entry, and
 * a CRC32C of both.
 */
final class LogCheck {
  private static final Logger LOG = System.getLogger(LogCheck.class.getName());
  private static final Pattern SEGMENT_NAME =
      Pattern.compile("log_(?:inprogress_([0-9]{1,18})|([0-9]{1,18})-([0-9]{1,18}))");
  private static final byte[] HEADER = "RaftLog1".getBytes(StandardCharsets.US_ASCII);
  private static final long STILL_OPEN = Long.MAX_VALUE;

  private record Segment(Path file, long first, long last) {}

  private record Stored(LogPosition position, int end) {}

  private final CatalogFolder folder;
  private final boolean alone;
  private LogPosition last = LogPosition.NONE;

  private LogCheck(CatalogFolder folder, boolean alone) {
    this.folder = folder;
    this.alone = alone;
  }

  /**
   * Leaves the folder as it was at some earlier time, or empty: the rejoin gate copes with both. A
   * voter that is alone has nobody to catch up from, so it drops only a torn last record.
   */
  static void repair(CatalogFolder folder, Roster roster) throws IOException {
    try {
      new LogCheck(folder, roster.size() == 1).check(roster);
    } catch (PermacodeException damage) {
      if (roster.size() == 1) {
        throw PermacodeException.damaged(
            "The catalog is damaged: "
                + damage.getMessage()
                + ". There is no other voter to copy it from, so restore its folder from a copy.");
      }
      Path setAside = folder.newSetAside();
      Files.move(folder.raft(), setAside.resolve("raft"));
      LOG.log(
          Level.WARNING,
          "The catalog is damaged: "
              + damage.getMessage()
              + ". It was moved to "
              + setAside
              + ", and will be copied from the other voters.");
    }
  }

  private void check(Roster roster) throws IOException {
    SnapshotInfo snapshot = new Snapshots(folder.snapshots()).load();
    long covered = snapshot == null ? -1 : snapshot.getIndex();
    List<Segment> segments = segments();
    for (Segment segment : segments) {
      boolean isFirst = segment.equals(segments.getFirst());
      if (isFirst ? segment.first() > covered + 1 : segment.first() != last.index() + 1) {
        throw PermacodeException.damaged("the entries before " + segment.file() + " are missing");
      }
      checkSegment(segment, segment.equals(segments.getLast()));
    }
    if (last.index() < covered) {
      // The snapshot was installed, but the log that it replaces not yet dropped.
      for (Segment segment : segments) {
        Files.deleteIfExists(segment.file());
      }
    }
    long latestTerm = Math.max(last.term(), snapshot == null ? 0 : snapshot.getTerm());
    if (latestTerm > 0) {
      refillEmptiedTerm(latestTerm);
    }
    long storedTerm = storedTerm(folder);
    if (latestTerm == 0 && storedTerm < 0) {
      // The first start was cut short, and Ratis will not finish a half-made folder.
      FileUtils.deleteFully(folder.raft());
    } else if (storedTerm < latestTerm) {
      throw PermacodeException.damaged(
          folder.log().resolve("raft-meta") + " is unreadable or older than the log");
    } else if (latestTerm > 0 && roster.cluster() == 0 && !alone) {
      throw PermacodeException.damaged("the file that names its cluster is lost");
    }
    // It has no checksum, and says only what never changes: which seats there are.
    Files.deleteIfExists(folder.log().resolve("raft-meta.conf"));
  }

  /**
   * On a full disk Ratis replaces the file of its term with an empty one. That can happen to every
   * voter at once, so it must not cost the log. The gate makes up for the forgotten vote.
   */
  private void refillEmptiedTerm(long term) throws IOException {
    Path file = folder.log().resolve("raft-meta");
    if (Files.exists(file) && Files.size(file) == 0) {
      Path draft = file.resolveSibling("raft-meta.tmp");
      Files.writeString(draft, "term=" + term + "\nvotedFor=\n");
      CatalogFolder.sync(draft);
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }
  }

  private List<Segment> segments() throws IOException {
    List<Segment> segments = new ArrayList<>();
    for (Path file : CatalogFolder.list(folder.log())) {
      Matcher name = SEGMENT_NAME.matcher(CatalogFolder.name(file));
      if (name.matches()) {
        segments.add(
            name.group(1) != null
                ? new Segment(file, Long.parseLong(name.group(1)), STILL_OPEN)
                : new Segment(file, Long.parseLong(name.group(2)), Long.parseLong(name.group(3))));
      }
    }
    segments.sort(Comparator.comparingLong(Segment::first));
    return segments;
  }

  private void checkSegment(Segment segment, boolean isLast) throws IOException {
    byte[] bytes = Files.readAllBytes(segment.file());
    long next = segment.first();
    int end = Arrays.equals(Arrays.copyOf(bytes, HEADER.length), HEADER) ? HEADER.length : 0;
    while (end > 0 && next <= segment.last()) {
      Stored stored = recordAt(bytes, end);
      if (stored == null || stored.position().index() != next) {
        break;
      }
      last = stored.position();
      end = stored.end();
      next++;
    }
    if (segment.last() == STILL_OPEN ? !isLast : next <= segment.last()) {
      throw PermacodeException.damaged(segment.file() + " breaks off at entry " + next);
    }
    if (segment.last() == STILL_OPEN
        && IntStream.range(end, bytes.length).anyMatch(at -> recordAt(bytes, at) != null)) {
      String damage = segment.file() + " fails its checksum at entry " + next;
      if (alone) {
        throw PermacodeException.damaged(damage);
      }
      Files.write(folder.newSetAside().resolve(CatalogFolder.name(segment.file())), bytes);
      LOG.log(Level.WARNING, damage + ". The rest will be copied from the other voters.");
    }
    if (next == segment.first()) {
      Files.delete(segment.file());
      return;
    }
    // After a kill, the last records may be only in the page cache, and are about to be relied on.
    try (FileChannel file = FileChannel.open(segment.file(), StandardOpenOption.WRITE)) {
      file.truncate(end).force(true);
    }
  }

  private static @Nullable Stored recordAt(byte[] bytes, int start) {
    if (start == bytes.length || bytes[start] == 0) {
      return null;
    }
    try {
      CodedInputStream in = CodedInputStream.newInstance(bytes, start, bytes.length - start);
      int length = in.readRawVarint32();
      long checksumAt = (long) start + in.getTotalBytesRead() + length;
      // An entry starts with its term. Looking at that first keeps a search of every offset quick.
      if (length <= 0
          || checksumAt + Integer.BYTES > bytes.length
          || in.readRawByte() != LogEntryProto.TERM_FIELD_NUMBER << 3) {
        return null;
      }
      CRC32C checksum = new CRC32C();
      checksum.update(bytes, start, (int) checksumAt - start);
      if ((int) checksum.getValue() != ByteBuffer.wrap(bytes).getInt((int) checksumAt)) {
        return null;
      }
      LogEntryProto entry =
          LogEntryProto.parser().parseFrom(bytes, (int) checksumAt - length, length);
      return new Stored(
          new LogPosition(entry.getTerm(), entry.getIndex()), (int) checksumAt + Integer.BYTES);
    } catch (IOException notARecord) {
      return null;
    }
  }

  /** The term in {@code raft-meta}, or -1. A wrong term or vote is no worse than an old disk's. */
  static long storedTerm(CatalogFolder folder) throws IOException {
    Path file = folder.log().resolve("raft-meta");
    if (!Files.exists(file)) {
      return -1;
    }
    Properties meta = new Properties();
    try (InputStream in = Files.newInputStream(file)) {
      meta.load(in);
      return meta.containsKey("votedFor") ? Long.parseLong(meta.getProperty("term", "-1")) : -1;
    } catch (IllegalArgumentException unreadable) {
      return -1;
    }
  }
}
