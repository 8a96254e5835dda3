package dev.permacode.store.s3;

import dev.permacode.store.Location;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileSystemException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/**
 * Writes a draft: a multipart upload, which no reader sees until it is completed, and its {@link
 * Ticket}. Parts are sent while the next is being filled.
 */
final class Upload extends OutputStream {
  private static final int PART_BYTES = 8 << 20;

  /** R2 wants parts of one size, so only a file of over 39 GiB has larger ones. */
  private static final int USUAL_PARTS = 5_000;

  private static final int LATE_PART_BYTES = 64 << 20;
  private static final int MOST_PARTS = 10_000;
  private static final int PARTS_AT_ONCE = 8;

  private final S3Location target;
  private final S3Location draft;
  private final Deque<Transfer<Optional<String>>> sending = new ArrayDeque<>();
  private final List<String> etags = new ArrayList<>();
  private byte[] part = new byte[8 << 10];
  private int filled;
  private int parts;
  private @Nullable String id;
  private boolean discarded;

  private Upload(S3Location target, S3Location draft) {
    this.target = target;
    this.draft = draft;
  }

  /** If another process discards the draft meanwhile, this returns as usual, and it stays gone. */
  static void write(S3Location target, S3Location draft, Location.Contents contents)
      throws IOException {
    Upload upload = new Upload(target, draft);
    try {
      contents.writeTo(upload);
      upload.finish();
    } catch (IOException | RuntimeException e) {
      upload.abandon(e);
      throw e;
    }
  }

  @Override
  public void write(int oneByte) throws IOException {
    write(new byte[] {(byte) oneByte}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int start, int length) throws IOException {
    for (int done = 0; done < length; ) {
      if (filled == partBytes()) {
        sendFullPart();
      } else if (filled == part.length) {
        part = Arrays.copyOf(part, Math.min(partBytes(), 4 * filled));
      }
      int taken = Math.min(length - done, part.length - filled);
      System.arraycopy(bytes, start + done, part, filled, taken);
      filled += taken;
      done += taken;
    }
  }

  private int partBytes() {
    return parts < USUAL_PARTS ? PART_BYTES : LATE_PART_BYTES;
  }

  private void sendFullPart() throws IOException {
    if (parts + 1 == MOST_PARTS) {
      throw new FileSystemException(
          target.toString(), null, "a file in S3 may have at most 350 GiB. Split its input");
    } else if (id == null) {
      // Before any part, so that a killed run leaves none that the next can't find.
      new Ticket(target.key, id(), List.of()).write(draft);
    }
    sendPart();
    part = new byte[partBytes()];
    filled = 0;
  }

  private String id() throws IOException {
    if (id == null) {
      id = target.bucket.beginUpload(target.key);
    }
    return id;
  }

  private void sendPart() throws IOException {
    while (!sending.isEmpty() && (sending.size() == PARTS_AT_ONCE || sending.peek().isDone())) {
      awaitOldest();
    }
    if (discarded) {
      return;
    }
    String upload = id();
    int number = ++parts;
    byte[] bytes = part;
    int length = filled;
    Callable<Optional<String>> request =
        () -> Optional.ofNullable(target.bucket.putPart(target.key, upload, number, bytes, length));
    Transfer<Optional<String>> meanwhile = Transfer.startIfRoom(bytes.length, request);
    sending.add(meanwhile == null ? Transfer.start(request) : meanwhile);
    if (meanwhile == null) {
      awaitAll();
    }
  }

  private void awaitOldest() throws IOException {
    sending.remove().await().ifPresentOrElse(etags::add, () -> discarded = true);
  }

  private void awaitAll() throws IOException {
    while (!sending.isEmpty()) {
      awaitOldest();
    }
  }

  private void finish() throws IOException {
    boolean wasListed = id != null;
    sendPart();
    awaitAll();
    if (!discarded) {
      new Ticket(target.key, id(), etags).write(draft);
    }
    // That write must not bring back a draft that has just been discarded.
    if (discarded || (wasListed && !target.bucket.hasUpload(target.key, id()))) {
      // A part that was on its way may have outlived the first abort.
      target.bucket.abortUpload(target.key, id());
      draft.delete();
    }
  }

  private void abandon(Exception failure) {
    sending.forEach(Transfer::close);
    boolean interrupted = Thread.interrupted();
    try {
      if (id != null) {
        target.bucket.abortUpload(target.key, id);
        draft.delete();
      }
    } catch (IOException e) {
      failure.addSuppressed(e);
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
