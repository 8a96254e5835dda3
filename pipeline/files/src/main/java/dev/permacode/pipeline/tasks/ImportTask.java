package dev.permacode.pipeline.tasks;

import dev.permacode.client.Import;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.columns.PairSection;
import dev.permacode.pipeline.input.Inputs;
import dev.permacode.pipeline.manifest.Part;
import java.io.IOException;
import java.util.List;

/**
 * Imports the values of tables, with the codes beside them.
 *
 * @param coding names the column of values
 */
public record ImportTask(Coding coding, String codeColumn, boolean allowGaps, Committer committer)
    implements Task<Import.Result> {
  /**
   * A caller that must know whether a failure came after the commit was asked for wraps the call.
   */
  @FunctionalInterface
  public interface Committer {
    Import.Result commit(Import checked) throws InterruptedException;
  }

  @Override
  public Import.Result run(Means means) throws IOException, InterruptedException {
    Inputs inputs = Inputs.ofValues(coding.selection(), Part.WHOLE);
    try (Import pairs = coding.target().dictionary().get().beginImport(coding.reading())) {
      List<Column> values = coding.open(inputs, _ -> pairs.rule().kind()).getFirst();
      List<Column> codes = coding.openCodes(inputs, codeColumn);
      means.progress().show("Reading", () -> Column.bytesRead(values), Column.totalBytes(values));
      long rows = PairSection.readAll(values, codes, pairs);
      means.progress().show("Checking", pairs::rowsChecked, rows);
      long added = pairs.check(allowGaps);
      means.progress().show("Importing", pairs::pairsSent, added);
      return committer.commit(pairs);
    }
  }
}
