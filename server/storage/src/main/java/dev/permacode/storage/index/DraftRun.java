package dev.permacode.storage.index;

import dev.permacode.core.Bytes;
import dev.permacode.core.PermacodeException;
import dev.permacode.records.Frame;
import dev.permacode.records.StoredRun;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;

/**
 * A staged segment's run, as if the segment were a shard of its own. Its builder makes it from the
 * strings that it reads back, and sends it with the copies, so no replica hashes them again. Each
 * still reads its own run back against the sum (R4).
 *
 * <p>It is the run's bytes, a {@link Frame} with its header, and where that starts (u32).
 */
public final class DraftRun {
  private DraftRun() {}

  public static byte[] encode(IndexRun run) {
    byte[] frame = Frame.encode(StoredRun.class, run.header);
    int length = (int) run.bytes();
    byte[] draft = new byte[length + frame.length + Integer.BYTES];
    run.read(0, draft, 0, length);
    System.arraycopy(frame, 0, draft, length, frame.length);
    Bytes.setInt(draft, length + frame.length, length);
    return draft;
  }

  /** Nothing if its header is damaged. Its pages are checked as they are read. */
  public static Optional<IndexRun> decode(byte[] draft) {
    try {
      int end = draft.length - Integer.BYTES;
      byte[] frame =
          Arrays.copyOfRange(draft, Objects.checkIndex(Bytes.getInt(draft, end), end), end);
      return Optional.of(new IndexRun(Frame.decode(StoredRun.class, frame, "A draft"), draft));
    } catch (PermacodeException | IndexOutOfBoundsException damaged) {
      return Optional.empty();
    }
  }
}
