package dev.permacode.pipeline.worker;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Spool;
import dev.permacode.pipeline.support.BlockOutput;
import dev.permacode.store.Location;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What a job's calls have made on a worker, for the command or another worker to fetch. */
final class KeptBlocks implements AutoCloseable {
  static final int USUAL_BYTES = 1 << 20;

  private final Spool spool;
  private final Map<Long, List<Supplier<byte[]>>> byId = new ConcurrentHashMap<>();

  KeptBlocks(Spool spool) {
    this.spool = spool;
  }

  /** Keeps the blocks that the maker gives, in that order. */
  WorkerReply.Kept keep(Consumer<Consumer<byte[]>> maker) {
    List<Supplier<byte[]>> blocks = new ArrayList<>();
    maker.accept(block -> blocks.add(spool.keep(block)));
    // Not counted, or after a restart an id would stand for other blocks.
    long id = ThreadLocalRandom.current().nextLong();
    byId.put(id, blocks);
    return new WorkerReply.Kept(id, blocks.size());
  }

  WorkerReply.Kept keepWritten(Location.Contents contents) {
    return keep(
        into -> {
          OutputStream blocks =
              new BlockOutput() {
                @Override
                protected void write(ByteBuffer bytes) {
                  byte[] block = new byte[bytes.remaining()];
                  bytes.get(block);
                  into.accept(block);
                }
              };
          try (OutputStream out = new BufferedOutputStream(blocks, USUAL_BYTES)) {
            contents.writeTo(out);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  WorkerReply.Block get(WorkerRequest.Fetch wanted) {
    List<Supplier<byte[]>> blocks = byId.get(wanted.id());
    if (blocks == null) {
      throw PermacodeException.unavailable("It has restarted since it made what is asked for.");
    }
    return new WorkerReply.Block(blocks.get(wanted.block()).get());
  }

  @Override
  public void close() {
    spool.close();
  }
}
