package dev.permacode.pipeline.worker;

import dev.permacode.core.env.Spool;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.counts.PartialSets;
import dev.permacode.pipeline.dataset.DatasetSource;
import dev.permacode.pipeline.dataset.Inputs;
import dev.permacode.pipeline.folders.input.Selection;
import dev.permacode.pipeline.support.StepListener;
import dev.permacode.pipeline.tasks.BitmapInput;
import dev.permacode.pipeline.tasks.BitmapTask;
import dev.permacode.pipeline.tasks.Task;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Has workers make the bitmaps of their batches of these PATHs. The command joins and writes them.
 */
public record WorkersBitmaps(Workers workers, DatasetSource source) implements BitmapTask.Readers {
  @Override
  public List<Supplier<byte[]>> read(
      List<Column> files, BitmapInput input, Spool spool, StepListener progress)
      throws IOException, InterruptedException {
    try (Team team = workers.teamFor(source.paths())) {
      return new SharedFiles(team, files, false, progress)
          .gather(
              spool,
              batch -> new WorkerRequest.ReadBitmaps(batch, input, source.allowIncomplete()));
    }
  }

  /** A worker's side. */
  static WorkerReply read(
      WorkerRequest.ReadBitmaps request, Guard roots, Task.Means means, KeptBlocks blocks)
      throws IOException, InterruptedException {
    Inputs inputs = new Inputs(Selection.of(), Batch.File.locate(request.files(), roots), Set.of());
    try (Spool spool = means.newSpool()) {
      BitmapInput.Opened opened =
          request
              .input()
              .open(request.allowIncomplete() ? inputs.checkedElsewhere() : inputs, spool, means);
      return blocks.keep(PartialSets.of(opened.read().get(), opened.keys(), spool));
    }
  }
}
