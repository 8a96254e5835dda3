package dev.permacode.store.s3;

import dev.permacode.store.Location.Status;
import dev.permacode.store.ReadOnlyChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.Deque;

/** Reads one version of an object in pieces, several of them at once where they are expected. */
final class ObjectReader extends ReadOnlyChannel {
  /** So much of each end is kept, since headers and footers are read several times. */
  static final int EDGE_BYTES = 256 << 10;

  private static final int PIECE_BYTES = PiecePool.PIECE_BYTES;
  private static final int PIECES_AHEAD = 4;

  private record Piece(long start, long end, Transfer<byte[]> bytes) {}

  private final S3Location file;
  private final Status seen;
  private final Deque<Piece> ahead = new ArrayDeque<>();
  private byte[] held = new byte[0];
  private long heldStart;
  private long heldEnd;
  private long expectedStart;
  private long expectedEnd;
  private boolean open = true;

  ObjectReader(S3Location file, Status seen) {
    super(seen.sizeBytes());
    this.file = file;
    this.seen = seen;
    expectedEnd = seen.sizeBytes();
  }

  ObjectReader(S3Location file, Bucket.Slice first) {
    this(file, first.object());
    held = first.bytes();
    heldEnd = held.length;
  }

  @Override
  public synchronized void expect(long start, long end) {
    expectedStart = start;
    expectedEnd = Math.min(end, size());
  }

  @Override
  public synchronized int read(ByteBuffer into) throws IOException {
    long at = position();
    if (!open) {
      throw new ClosedChannelException();
    } else if (at >= size()) {
      return -1;
    } else if (at < heldStart || at >= heldEnd) {
      hold(at, into.remaining());
    }
    int offset = (int) (at - heldStart);
    int length = (int) Math.min(into.remaining(), heldEnd - at);
    into.put(held, offset, length);
    position(at + length);
    return length;
  }

  private void hold(long at, int wanted) throws IOException {
    letGo();
    while (!ahead.isEmpty() && (at < ahead.peek().start || at >= ahead.peek().end)) {
      ahead.remove().bytes.close();
    }
    boolean inHead = at < EDGE_BYTES || size() <= 2 * EDGE_BYTES;
    if (ahead.isEmpty() && (inHead || at >= size() - EDGE_BYTES)) {
      long start = inHead ? 0 : size() - EDGE_BYTES;
      long end = start + (size() <= 2 * EDGE_BYTES ? size() : EDGE_BYTES);
      held = Edges.get(file, seen, start, () -> Transfer.start(() -> fetch(start, end)).await());
      heldStart = start;
      heldEnd = end;
      return;
    }
    boolean expected = at >= expectedStart && at < expectedEnd;
    if (ahead.isEmpty()) {
      long last = expected ? expectedEnd : Math.min(size(), at + Math.max(wanted, EDGE_BYTES));
      long end = Math.min(last, at + PIECE_BYTES);
      ahead.add(new Piece(at, end, Transfer.start(() -> fetch(at, end))));
    }
    if (expected) {
      fetchAhead();
    }
    Piece next = ahead.remove();
    held = next.bytes.await();
    heldStart = next.start;
    heldEnd = next.end;
  }

  private void letGo() {
    PiecePool.giveBack(held);
    held = new byte[0];
    heldEnd = heldStart;
  }

  private void fetchAhead() {
    while (ahead.size() <= PIECES_AHEAD && ahead.getLast().end < expectedEnd) {
      long start = ahead.getLast().end;
      long end = Math.min(expectedEnd, start + PIECE_BYTES);
      Transfer<byte[]> bytes = Transfer.startIfRoom((int) (end - start), () -> fetch(start, end));
      if (bytes == null) {
        return;
      }
      ahead.add(new Piece(start, end, bytes));
    }
  }

  private byte[] fetch(long start, long end) throws IOException {
    return file.bucket.get(file, seen, start, (int) (end - start), PiecePool::take);
  }

  @Override
  public synchronized boolean isOpen() {
    return open;
  }

  @Override
  public synchronized void close() {
    open = false;
    letGo();
    ahead.forEach(piece -> piece.bytes.close());
    ahead.clear();
  }
}
