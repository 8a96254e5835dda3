package dev.permacode.consensus;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.permacode.core.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the log of {@link FirstFormat}. A segment is "RaftLog1", then records, then zeros. A record
 * is a varint length, an entry in Protocol Buffers, and a CRC32C of both.
 */
final class RatisSegments {
  private static final Pattern NAME =
      Pattern.compile("log_(?:inprogress_([0-9]{1,18})|([0-9]{1,18})-([0-9]{1,18}))");
  private static final int HEADER_BYTES = "RaftLog1".length();
  private static final int TERM_KEY = 1 << 3;
  private static final int INDEX_KEY = 2 << 3;
  private static final int COMMAND_KEY = 3 << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int DATA_KEY = 1 << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

  /** Its last entry is -1 while it is open. */
  private record Segment(Path file, long first, long last) {}

  private record Stored(long term, long index, byte[] command, int end) {}

  private RatisSegments() {}

  /** Appends the entries that follow the log's snapshot. Returns false if it stopped at damage. */
  static boolean readInto(Log log, List<Path> files, Roster roster) throws IOException {
    for (Segment segment : segments(files)) {
      byte[] bytes = Files.readAllBytes(segment.file());
      long next = segment.first();
      int end = Math.min(HEADER_BYTES, bytes.length);
      for (Stored it; (it = recordAt(bytes, end)) != null && it.index() == next; next++) {
        if (next > log.lastIndex() || (segment.last() >= 0 && next > segment.last())) {
          return false;
        } else if (next == log.lastIndex()) {
          log.append(
              new Entry(it.term(), it.command(), Optional.of(roster).filter(_ -> log.isEmpty())));
        }
        end = it.end();
      }
      // A record is only torn, and never was acknowledged, if no sound one follows it.
      if (next <= segment.last()
          || IntStream.range(end, bytes.length).anyMatch(at -> recordAt(bytes, at) != null)) {
        return false;
      }
    }
    return true;
  }

  private static List<Segment> segments(List<Path> files) {
    List<Segment> segments = new ArrayList<>();
    for (Path file : files) {
      Matcher name = NAME.matcher(String.valueOf(file.getFileName()));
      if (name.matches()) {
        segments.add(
            name.group(1) != null
                ? new Segment(file, Long.parseLong(name.group(1)), -1)
                : new Segment(file, Long.parseLong(name.group(2)), Long.parseLong(name.group(3))));
      }
    }
    segments.sort(Comparator.comparingLong(Segment::first));
    return segments;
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
          || bytes[(int) checksumAt - length] != TERM_KEY
          || Bytes.checksum(bytes, start, (int) checksumAt - start)
              != ByteBuffer.wrap(bytes).getInt((int) checksumAt)) {
        return null;
      }
      return parse(
          CodedInputStream.newInstance(bytes, (int) checksumAt - length, length),
          (int) checksumAt + Integer.BYTES);
    } catch (IOException notARecord) {
      return null;
    }
  }

  private static Stored parse(CodedInputStream in, int end) throws IOException {
    long term = 0;
    long index = 0;
    byte[] command = {};
    for (int key; (key = in.readTag()) != 0; ) {
      switch (key) {
        case TERM_KEY -> term = in.readUInt64();
        case INDEX_KEY -> index = in.readUInt64();
        case COMMAND_KEY -> {
          CodedInputStream inner = CodedInputStream.newInstance(in.readByteArray());
          command = inner.readTag() == DATA_KEY ? inner.readByteArray() : command;
        }
        default -> in.skipField(key);
      }
    }
    return new Stored(term, index, command, end);
  }
}
