package dev.permacode.pipeline.tasks;

import dev.permacode.client.Import;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.columns.PairSection;
import dev.permacode.pipeline.dataset.Inputs;
import dev.permacode.pipeline.dataset.Part;
import java.io.IOException;
import java.util.List;

/**
 * Imports the values of tables, with the codes beside them.
 *
 * @param coding names the column of values
 */
public record ImportTask(
    Coding coding, String codeColumn, boolean allowGaps, Reader reader, Committer committer)
    implements Task<Import.Result> {

  /** Reads two columns of the same files, in this process or on workers. */
  @FunctionalInterface
  public interface Reader {
    Reader LOCAL =
        (values, codes, into, means) -> {
          means
              .progress()
              .show("Reading", () -> Column.bytesRead(values), Column.totalBytes(values));
          PairSection.readAll(values, codes, into);
        };

    void read(List<Column> values, List<Column> codes, Import into, Means means)
        throws IOException, InterruptedException;
  }

  /**
   * A caller that must know whether a failure came after the commit was asked for wraps the call.
   */
  @FunctionalInterface
  public interface Committer {
    Import.Result commit(Import checked) throws InterruptedException;
  }

  @Override
  public Import.Result run(Means means) throws IOException, InterruptedException {
    Inputs inputs = coding.source().values(Part.WHOLE);
    try (Import pairs = coding.target().dictionary().get().beginImport(coding.reading())) {
      List<Column> values = coding.open(inputs, _ -> pairs.rule().kind()).getFirst();
      List<Column> codes = coding.openCodes(inputs, codeColumn);
      reader.read(values, codes, pairs, means);
      means.progress().show("Checking", pairs::rowsChecked, pairs.rows());
      long added = pairs.check(allowGaps);
      means.progress().show("Importing", pairs::pairsSent, added);
      return committer.commit(pairs);
    }
  }
}
