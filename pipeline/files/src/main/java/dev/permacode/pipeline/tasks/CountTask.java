package dev.permacode.pipeline.tasks;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Spool;
import dev.permacode.formats.ReadOptions;
import dev.permacode.formats.parquet.BitmapColumn;
import dev.permacode.pipeline.columns.Origins;
import dev.permacode.pipeline.columns.Provenance;
import dev.permacode.pipeline.columns.SoleDictionary;
import dev.permacode.pipeline.counts.BitmapTables;
import dev.permacode.pipeline.counts.FollowingColumns;
import dev.permacode.pipeline.counts.FutileQuestions;
import dev.permacode.pipeline.counts.GroupCounts;
import dev.permacode.pipeline.counts.GroupKeys;
import dev.permacode.pipeline.counts.Groupings;
import dev.permacode.pipeline.counts.Merging;
import dev.permacode.pipeline.counts.Question;
import dev.permacode.pipeline.counts.Requirements;
import dev.permacode.pipeline.counts.Respellings;
import dev.permacode.pipeline.counts.TableCounting;
import dev.permacode.pipeline.counts.Unions;
import dev.permacode.pipeline.dataset.DatasetSource;
import dev.permacode.pipeline.dataset.GroupColumn;
import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.dataset.Inputs;
import dev.permacode.pipeline.folders.input.Portions;
import dev.permacode.pipeline.folders.input.Selection;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives the exact sizes of unions of bitmap files, and of sets in tables. It needs no cluster. */
public final class CountTask {
  /**
   * A file takes nearly 2 KB while its folder is checked, and that may fill an eighth of the
   * memory.
   */
  private static final int MEMORY_FOR_EACH_FILE = 16 << 10;

  public record Total(long count, int files) {}

  /**
   * The counts, and how many files they are from.
   *
   * @param columns those that the groups are made by. The labels of pairs have the last one twice.
   */
  public record Answer(GroupCounts groups, List<GroupColumn> columns, int files) {
    /** Of a question that has no groups. */
    public Total total() {
      return new Total(groups.sum(), files);
    }
  }

  /**
   * How an answer is broken down.
   *
   * @param inPairs whether to count what each two groups of the last column share
   */
  public record Breakdown(List<String> by, boolean inPairs) {
    static final Breakdown NONE = new Breakdown(List.of(), false);
  }

  private CountTask() {}

  /** With a null column, of our own tables. */
  public static Task<Answer> inTables(
      DatasetSource source,
      @Nullable String column,
      Question question,
      Breakdown breakdown,
      Requirements required,
      Merging merging) {
    List<String> by = breakdown.by;
    return means -> {
      FutileQuestions.refuse(question, by, merging);
      Inputs inputs = source.codes();
      BitmapTables tables = new BitmapTables(inputs, column, question, merging);
      required.check(tables, by, merging);
      var _ = tables.origins().merge(merging.assumeSame());
      GroupKeys keys = new GroupKeys(tables.files(), by, ReadOptions.DEFAULT, merging);
      try (Spool spool = means.newSpool()) {
        TableCounting counting = new TableCounting(tables, keys, spool, means.memoryBytes());
        FollowingColumns.refuse(tables, by, merging);
        return new Answer(
            breakdown.inPairs ? counting.countPairs() : counting.count(),
            keys.columns(),
            tables.files().size());
      }
    };
  }

  public static Task<Total> ofAll(Selection selection, Merging merging) {
    return means -> {
      Unions unions = find(selection, merging, new Groupings(), means.memoryBytes());
      return unions != null
          ? new Total(unions.count(), unions.files())
          : inTables(
                  selection, null, Question.EVERY_ROW, Breakdown.NONE, Requirements.NONE, merging)
              .run(means)
              .total();
    };
  }

  /** Counts files of the same name together. */
  public static Task<List<Unions.Named>> byName(Selection selection, Merging merging) {
    return means -> {
      Groupings groupings = new Groupings();
      Unions unions = find(selection, merging, groupings, means.memoryBytes());
      if (unions == null) {
        throw PermacodeException.invalid(
            "--by-name is for a file for each group. For tables, use --by.");
      }
      groupings.checkSame(merging.assumeSame());
      return unions.countByName(merging.synonyms());
    };
  }

  /** Gives null if there are tables among the files. */
  private static @Nullable Unions find(
      Selection selection, Merging merging, Groupings groupings, long memoryBytes)
      throws IOException, InterruptedException {
    SoleDictionary dictionary = new SoleDictionary();
    Unions unions = new Unions(memoryBytes, dictionary);
    Origins origins = new Origins("codes");
    for (Selection portion : Portions.of(selection, memoryBytes / MEMORY_FOR_EACH_FILE)) {
      Inputs inputs = portion.codes();
      if (inputs.files().stream().anyMatch(file -> BitmapColumn.isParquet(file.source()))) {
        return null;
      }
      List<InputFile> files = inputs.checked();
      var _ = Provenance.ofBitmaps(files, origins);
      groupings.add(files);
      unions.add(files.stream().map(InputFile::source).toList());
    }
    var _ = origins.merge(merging.assumeSame());
    origins.nameTo(dictionary);
    Respellings.checkNoneMissed(selection, merging.synonyms());
    return unions;
  }
}
