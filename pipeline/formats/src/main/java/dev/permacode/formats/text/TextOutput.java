package dev.permacode.formats.text;

import dev.permacode.core.env.InOrder;
import dev.permacode.formats.Destination;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes a text file with many cores: plain files by section, and compressed ones by chunk. */
final class TextOutput {
  /**
   * Short codes can decode to long values, so only this much of a section is made ahead. The rest
   * is made when its turn comes.
   */
  private static final int MOST_BYTES_AHEAD = 32 << 20;

  private record Begun(List<ChunkSink> ahead, Chunks section, boolean hasMore) {}

  private TextOutput() {}

  /** A compressed file has exactly one section. */
  static void write(
      Destination to,
      Compression compression,
      byte[] header,
      int sections,
      IntFunction<Chunks> chunksOf)
      throws IOException {
    if (compression != Compression.NONE) {
      try (Chunks chunks = chunksOf.apply(0)) {
        CompressionCodec codec = compression.codec();
        if (codec.joinsParts()) {
          writeParts(to, codec, header, chunks);
        } else {
          try (OutputStream whole = codec.compress(to.out())) {
            whole.write(header);
            drain(chunks, whole);
          }
        }
      }
      return;
    }
    to.out().write(header);
    if (sections == 1) {
      try (Chunks chunks = chunksOf.apply(0)) {
        drain(chunks, to.out());
      }
    } else {
      writeSections(to, sections, chunksOf);
    }
  }

  private static void drain(Chunks chunks, OutputStream out) throws IOException {
    for (boolean hasMore = true; hasMore; ) {
      ChunkSink chunk = ChunkSink.borrow();
      hasMore = chunks.fill(chunk);
      chunk.handOver(out);
    }
  }

  /** The last frame is written even if it is empty, so that a file without rows is valid. */
  private static void writeParts(
      Destination to, CompressionCodec codec, byte[] header, Chunks chunks) throws IOException {
    InOrder.Tasks<ChunkSink> tasks =
        new InOrder.Tasks<>() {
          private byte[] start = header;
          private boolean hasMore = true;

          @Override
          public @Nullable Supplier<ChunkSink> next() {
            if (!hasMore) {
              return null;
            }
            ChunkSink chunk = ChunkSink.borrow();
            chunk.add(start);
            start = OutputStyle.NOTHING;
            hasMore = chunks.fill(chunk);
            return () -> compress(chunk, codec);
          }
        };
    try (InOrder<ChunkSink> frames = to.cores().inOrder(tasks)) {
      for (ChunkSink frame; (frame = frames.next()) != null; ) {
        frame.handOver(to.out());
      }
    }
  }

  private static ChunkSink compress(ChunkSink chunk, CompressionCodec codec) {
    try {
      return codec.compress(chunk);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void writeSections(Destination to, int sections, IntFunction<Chunks> chunksOf)
      throws IOException {
    Set<Chunks> open = ConcurrentHashMap.newKeySet();
    Thread writer = Thread.currentThread();
    InOrder.Tasks<Begun> tasks =
        InOrder.each(
            IntStream.range(0, sections).boxed().toList(),
            section -> begin(chunksOf.apply(section), open, writer));
    try (InOrder<Begun> inOrder = to.cores().inOrder(tasks)) {
      for (Begun begun; (begun = inOrder.next()) != null; ) {
        finish(begun, open, to.out());
      }
    } finally {
      open.forEach(Chunks::close);
    }
  }

  private static Begun begin(Chunks section, Set<Chunks> open, Thread writer) {
    open.add(section);
    List<ChunkSink> ahead = new ArrayList<>();
    // With no core to spare, the writer is making the section whose turn it is.
    long room = Thread.currentThread().equals(writer) ? 0 : MOST_BYTES_AHEAD;
    boolean hasMore = true;
    while (hasMore && room > 0) {
      ChunkSink chunk = ChunkSink.borrow();
      hasMore = section.fill(chunk);
      ahead.add(chunk);
      room -= chunk.size();
    }
    return new Begun(ahead, section, hasMore);
  }

  private static void finish(Begun begun, Set<Chunks> open, OutputStream out) throws IOException {
    for (ChunkSink chunk : begun.ahead()) {
      chunk.handOver(out);
    }
    if (begun.hasMore()) {
      drain(begun.section(), out);
    }
    open.remove(begun.section());
    begun.section().close();
  }
}
