package dev.permacode.formats.text;

import dev.permacode.formats.InOrder;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;

/** Writes a text file with many cores: plain files by section, and compressed ones by chunk. */
final class TextOutput {
  /**
   * Short codes can decode to long values, so only this much of a section is made ahead. The rest
   * is made when its turn comes.
   */
  private static final int MOST_BYTES_AHEAD = 32 << 20;

  private record Begun(List<Sink> ahead, Chunks section, boolean hasMore) {}

  private TextOutput() {}

  /** A compressed file has exactly one section. */
  static void write(
      OutputStream out,
      Compression compression,
      byte[] header,
      int sections,
      IntFunction<Chunks> chunksOf)
      throws IOException {
    if (compression != Compression.NONE) {
      try (Chunks chunks = chunksOf.apply(0)) {
        writeCompressed(out, compression, header, chunks);
      }
      return;
    }
    out.write(header);
    if (sections == 1) {
      try (Chunks chunks = chunksOf.apply(0)) {
        drain(chunks, out);
      }
    } else {
      writeSections(out, sections, chunksOf);
    }
  }

  private static void drain(Chunks chunks, OutputStream out) throws IOException {
    for (boolean hasMore = true; hasMore; ) {
      Sink chunk = Sink.borrow();
      hasMore = chunks.fill(chunk);
      chunk.handOver(out);
    }
  }

  /** The last frame is written even if it is empty, so that a file without rows is valid. */
  private static void writeCompressed(
      OutputStream out, Compression compression, byte[] header, Chunks chunks) throws IOException {
    Sink chunk = Sink.borrow();
    chunk.add(header);
    try (InOrder<Sink> frames = new InOrder<>(frame -> frame.handOver(out))) {
      for (; chunks.fill(chunk); chunk = Sink.borrow()) {
        Sink full = chunk;
        frames.add(() -> compression.compress(full));
      }
      frames.finish();
    }
    compression.compress(chunk).handOver(out);
  }

  private static void writeSections(OutputStream out, int sections, IntFunction<Chunks> chunksOf)
      throws IOException {
    Set<Chunks> open = ConcurrentHashMap.newKeySet();
    Thread writer = Thread.currentThread();
    try (InOrder<Begun> inOrder = new InOrder<>(begun -> finish(begun, open, out))) {
      for (int i = 0; i < sections; i++) {
        int section = i;
        inOrder.add(() -> begin(chunksOf.apply(section), open, writer));
      }
      inOrder.finish();
    } finally {
      open.forEach(Chunks::close);
    }
  }

  private static Begun begin(Chunks section, Set<Chunks> open, Thread writer) {
    open.add(section);
    List<Sink> ahead = new ArrayList<>();
    // With no core to spare, the writer is making the section whose turn it is.
    long room = Thread.currentThread().equals(writer) ? 0 : MOST_BYTES_AHEAD;
    boolean hasMore = true;
    while (hasMore && room > 0) {
      Sink chunk = Sink.borrow();
      hasMore = section.fill(chunk);
      ahead.add(chunk);
      room -= chunk.size();
    }
    return new Begun(ahead, section, hasMore);
  }

  private static void finish(Begun begun, Set<Chunks> open, OutputStream out) throws IOException {
    for (Sink chunk : begun.ahead()) {
      chunk.handOver(out);
    }
    if (begun.hasMore()) {
      drain(begun.section(), out);
    }
    open.remove(begun.section());
    begun.section().close();
  }
}
