package dev.permacode.pipeline.worker;

import dev.permacode.client.Import;
import dev.permacode.core.env.Spool;
import dev.permacode.core.values.ValueKind;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.columns.PairSection;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.pipeline.tasks.Coder;
import dev.permacode.pipeline.tasks.Coding;
import dev.permacode.pipeline.tasks.ImportTask;
import dev.permacode.pipeline.tasks.Task;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;

/**
 * Has workers read, hash, pack and deal out an import's pairs. The command sorts and sends them.
 */
public record WorkersImport(Workers workers, Coding coding, String codeColumn)
    implements ImportTask.Reader {
  @Override
  public void read(List<Column> values, List<Column> codes, Import into, Task.Means means)
      throws IOException, InterruptedException {
    List<Batch.Subject> targets = Batch.Subject.of(coding.targets());
    List<ValueKind> kinds = List.of(into.rule().kind());
    boolean exact = coding.asIs() || coding.reading().exact();
    try (Team team = workers.teamFor(coding.source().paths());
        Spool spool = means.newSpool()) {
      List<Supplier<byte[]>> blocks =
          new SharedFiles(team, values, false, means.progress())
              .gather(
                  spool,
                  files ->
                      new WorkerRequest.ReadPairs(
                          new Batch(
                              0, files, null, targets, kinds, coding.framing(), exact, false, null),
                          codeColumn,
                          coding.reading()));
      Parallel.forEach(blocks, block -> into.takeOver(block.get()));
    }
  }

  /** A worker's side. */
  static WorkerReply read(WorkerRequest.ReadPairs request, Coder.Work work, KeptBlocks blocks)
      throws IOException, InterruptedException {
    List<Column> values = work.columns().getFirst();
    List<Column> codes =
        Column.openCodes(
            values.stream().map(Column::file).toList(),
            request.codeColumn(),
            work.framing(),
            work.exact());
    try (Import pairs =
        work.targets().getFirst().dictionary().get().beginImport(request.reading())) {
      PairSection.readAll(values, codes, pairs);
      return blocks.keep(pairs::handOver);
    }
  }
}
