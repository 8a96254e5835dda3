package dev.permacode.pipeline.tasks;

import dev.permacode.formats.Source;
import dev.permacode.pipeline.columns.Provenance;
import dev.permacode.pipeline.counts.Unions;
import dev.permacode.pipeline.input.InputFile;
import dev.permacode.pipeline.input.Inputs;
import dev.permacode.pipeline.input.Selection;
import java.io.IOException;
import java.util.List;

/** Gives the exact sizes of unions of bitmap files. It needs no cluster. */
public final class CountTask {
  public record Total(long count, int files) {}

  private CountTask() {}

  public static Task<Total> ofAll(Selection selection) {
    return means -> {
      List<Source> files = bitmapsIn(selection);
      return new Total(new Unions(means.memoryBytes()).count(files), files.size());
    };
  }

  /** Counts files of the same name together. */
  public static Task<List<Unions.Named>> byName(Selection selection) {
    return means -> new Unions(means.memoryBytes()).countByName(bitmapsIn(selection));
  }

  private static List<Source> bitmapsIn(Selection selection)
      throws IOException, InterruptedException {
    List<InputFile> files = Inputs.ofCodes(selection).checked();
    var _ = Provenance.ofBitmaps(files);
    return files.stream().map(InputFile::source).toList();
  }
}
