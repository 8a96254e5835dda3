package dev.permacode.pipeline.tasks;

import dev.permacode.client.BulkEncoder;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Mark;
import dev.permacode.client.Snapshot;
import dev.permacode.formats.Formats;
import dev.permacode.formats.NewColumn;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.columns.Encoding;
import dev.permacode.pipeline.columns.Pass;
import dev.permacode.pipeline.dataset.Inputs;
import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.dataset.Outlet;
import dev.permacode.pipeline.dataset.Output;
import dev.permacode.pipeline.dataset.OutputPlan;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Copies tables with a fresh mark on their column of codes, if every row's code is the one that its
 * value has now. Whatever the old mark said doesn't matter.
 *
 * @param coding names the column of values
 * @param codeColumn null for the one that a load or an export puts beside it
 */
public record MarkTask(Coding coding, @Nullable String codeColumn, Outlet outlet)
    implements Task<MarkTask.Result> {

  public record Result(Mark mark, long rows) {}

  @Override
  public Result run(Means means) throws IOException, InterruptedException {
    Inputs inputs = coding.source().codes().requireFiles();
    outlet.checkApart(inputs);
    Dictionary dictionary = coding.target().dictionary().get();
    Snapshot snapshot = dictionary.latest().reading(coding.reading());
    List<Column> values = coding.open(inputs, _ -> snapshot.rule().kind()).getFirst();
    String name = Objects.requireNonNullElseGet(codeColumn, this::usualCodeColumn);
    List<Column> codes = coding.openCodes(inputs, name);
    Job job =
        Job.read(
            "mark", dictionary, Job.digestOf(coding.target().column(), name, coding.options()));
    OutputPlan plan = new OutputPlan(job, codes.stream().map(Column::markedCopy).toList());
    try (Output out = outlet.open(plan, means.cores());
        BulkEncoder encoder = snapshot.bulkEncoder()) {
      Encoding encoding = new Encoding(values, encoder::newStream, null);
      new Pass(List.of(encoding), means.progress()).read();
      means.progress().show("Comparing");
      encoder.finish();
      encoding.checkAgainst(codes, snapshot);
      out.write(
          snapshot.mark(),
          (file, to) -> {
            Column column = codes.get(file);
            String found = Objects.requireNonNullElse(column.input().columnName(), name);
            Formats.copyMarked(column.source(), found, to);
            return encoding.rowsOf(file);
          });
      return new Result(snapshot.mark(), encoding.rows());
    }
  }

  private String usualCodeColumn() {
    String column = Objects.requireNonNull(coding.target().column());
    return column.equals(Formats.EXPORTED_VALUES)
        ? Formats.EXPORTED_CODES
        : NewColumn.CODE.nameFor(column);
  }
}
