package dev.permacode.formats.text;

/** The bytes of one section of an output, made a chunk at a time. */
interface Chunks extends AutoCloseable {
  /** Adds rows until the sink is full, and says whether more may follow. */
  boolean fill(ChunkSink out);

  @Override
  default void close() {}
}
