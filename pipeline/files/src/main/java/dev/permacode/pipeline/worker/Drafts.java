package dev.permacode.pipeline.worker;

import dev.permacode.client.Mark;
import dev.permacode.formats.SpareCores;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.dataset.Draft;
import dev.permacode.pipeline.dataset.NamedMark;
import dev.permacode.pipeline.dataset.Output;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.pipeline.tasks.Coder;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A worker's share of an output. It only writes drafts, which the command then publishes. */
final class Drafts implements Output {

  List<Draft.Written> written = List.of();

  private final List<Draft> drafts;
  private final List<Column> inputs;
  private final SpareCores cores;

  Drafts(List<Draft> drafts, List<Column> inputs, SpareCores cores) {
    this.drafts = drafts;
    this.inputs = inputs;
    this.cores = cores;
  }

  @Override
  public void write(@Nullable Mark mark, List<NamedMark> also, Contents contents)
      throws IOException, InterruptedException {
    List<String> marks = Draft.marksOf(mark, also);
    written =
        Parallel.map(
            IntStream.range(0, drafts.size()).boxed().toList(),
            file ->
                drafts
                    .get(file)
                    .write(file, contents, () -> marks, cores, () -> fingerprintOf(file)));
  }

  WorkerReply.Written reply(List<Coder.RowCounts> counts, WorkerReply.Kept invalidRows) {
    return new WorkerReply.Written(written, List.of(), List.of(), counts, invalidRows);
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
