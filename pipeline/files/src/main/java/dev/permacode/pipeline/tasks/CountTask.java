package dev.permacode.pipeline.tasks;

import dev.permacode.pipeline.columns.Origins;
import dev.permacode.pipeline.columns.Provenance;
import dev.permacode.pipeline.counts.Groupings;
import dev.permacode.pipeline.counts.Merging;
import dev.permacode.pipeline.counts.Respellings;
import dev.permacode.pipeline.counts.Unions;
import dev.permacode.pipeline.input.InputFile;
import dev.permacode.pipeline.input.Inputs;
import dev.permacode.pipeline.input.Portions;
import dev.permacode.pipeline.input.Selection;
import java.io.IOException;
import java.util.List;

/** Gives the exact sizes of unions of bitmap files. It needs no cluster. */
public final class CountTask {
  /**
   * A file takes nearly 2 KB while its folder is checked, and that may fill an eighth of the
   * memory.
   */
  private static final int MEMORY_FOR_EACH_FILE = 16 << 10;

  public record Total(long count, int files) {}

  private CountTask() {}

  public static Task<Total> ofAll(Selection selection, Merging merging) {
    return means -> {
      Unions unions = find(selection, merging, new Groupings(), means.memoryBytes());
      return new Total(unions.count(), unions.files());
    };
  }

  /** Counts files of the same name together. */
  public static Task<List<Unions.Named>> byName(Selection selection, Merging merging) {
    return means -> {
      Groupings groupings = new Groupings();
      Unions unions = find(selection, merging, groupings, means.memoryBytes());
      groupings.checkSame(merging.assumeSame());
      return unions.countByName(merging.synonyms());
    };
  }

  private static Unions find(
      Selection selection, Merging merging, Groupings groupings, long memoryBytes)
      throws IOException, InterruptedException {
    Unions unions = new Unions(memoryBytes);
    Origins origins = new Origins("codes");
    for (Selection portion : Portions.of(selection, memoryBytes / MEMORY_FOR_EACH_FILE)) {
      List<InputFile> files = Inputs.ofCodes(portion).checked();
      var _ = Provenance.ofBitmaps(files, origins);
      groupings.add(files);
      unions.add(files.stream().map(InputFile::source).toList());
    }
    var _ = origins.merge(merging.assumeSame());
    Respellings.checkNoneMissed(selection.paths(), merging.synonyms());
    return unions;
  }
}
