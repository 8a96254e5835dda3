package dev.permacode.pipeline.worker;

import dev.permacode.client.Mark;
import dev.permacode.core.env.Spool;
import dev.permacode.formats.SpareCores;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.manifest.Origin;
import dev.permacode.pipeline.output.Draft;
import dev.permacode.pipeline.output.Output;
import dev.permacode.pipeline.support.BlockOutput;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.store.Location;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A worker's share of an output. It only writes drafts, which the command then publishes. */
final class Drafts implements Output {
  private static final int BLOCK_BYTES = 1 << 20;

  final List<Supplier<byte[]>> invalidRows = new ArrayList<>();
  List<Draft.Written> written = List.of();

  private final List<Draft> drafts;
  private final List<Column> inputs;
  private final SpareCores cores;
  private final Spool spool;

  Drafts(List<Draft> drafts, List<Column> inputs, SpareCores cores, Spool spool) {
    this.drafts = drafts;
    this.inputs = inputs;
    this.cores = cores;
    this.spool = spool;
  }

  @Override
  public @Nullable String listInvalid(Location.Contents rows) {
    OutputStream blocks =
        new BlockOutput() {
          @Override
          protected void write(ByteBuffer bytes) {
            byte[] block = new byte[bytes.remaining()];
            bytes.get(block);
            invalidRows.add(spool.keep(block));
          }
        };
    try (OutputStream out = new BufferedOutputStream(blocks, BLOCK_BYTES)) {
      rows.writeTo(out);
      return null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void write(@Nullable Mark mark, List<Origin> also, Contents contents)
      throws IOException, InterruptedException {
    List<String> marks = Draft.marksOf(mark, also);
    written =
        Parallel.map(
            IntStream.range(0, drafts.size()).boxed().toList(),
            file ->
                drafts.get(file).write(file, contents, marks, cores, () -> fingerprintOf(file)));
  }

  private long fingerprintOf(int file) {
    Column input = inputs.get(file);
    return drafts.get(file).ofWholeInput()
        ? input.source().fingerprint()
        : input.input().fingerprintOfColumn();
  }

  /** After a failure the command may have gone, and so can't discard them. */
  @Override
  public void close() throws IOException {
    if (written.isEmpty()) {
      // The call is ending in any case, and an interrupt would stop the store's client.
      Thread.interrupted();
      for (Draft draft : drafts) {
        draft.place().discard();
      }
    }
  }
}
