package dev.permacode.pipeline.tasks;

import dev.permacode.formats.Source;
import dev.permacode.pipeline.columns.Provenance;
import dev.permacode.pipeline.counts.Groupings;
import dev.permacode.pipeline.counts.Merging;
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

  public static Task<Total> ofAll(Selection selection, Merging merging) {
    return means -> {
      List<InputFile> files = bitmapsIn(selection, merging);
      return new Total(new Unions(means.memoryBytes()).count(sourcesOf(files)), files.size());
    };
  }

  /** Counts files of the same name together. */
  public static Task<List<Unions.Named>> byName(Selection selection, Merging merging) {
    return means -> {
      List<InputFile> files = bitmapsIn(selection, merging);
      Groupings.checkSame(files, merging.assumeSame());
      return new Unions(means.memoryBytes()).countByName(sourcesOf(files), merging.synonyms());
    };
  }

  private static List<InputFile> bitmapsIn(Selection selection, Merging merging)
      throws IOException, InterruptedException {
    List<InputFile> files = Inputs.ofCodes(selection).checked();
    var _ = Provenance.ofBitmaps(files).merge(merging.assumeSame());
    return files;
  }

  private static List<Source> sourcesOf(List<InputFile> files) {
    return files.stream().map(InputFile::source).toList();
  }
}
