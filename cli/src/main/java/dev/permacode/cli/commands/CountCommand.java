package dev.permacode.cli.commands;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.permacode.cli.support.Exit;
import dev.permacode.cli.support.Invocation;
import dev.permacode.cli.support.Terminal;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.pipeline.counts.DecodedGroups;
import dev.permacode.pipeline.counts.GroupCounts;
import dev.permacode.pipeline.counts.GroupName;
import dev.permacode.pipeline.counts.Merging;
import dev.permacode.pipeline.counts.Question;
import dev.permacode.pipeline.counts.RequiredRange;
import dev.permacode.pipeline.counts.Requirements;
import dev.permacode.pipeline.counts.Synonyms;
import dev.permacode.pipeline.counts.Unions;
import dev.permacode.pipeline.dataset.DatasetSource;
import dev.permacode.pipeline.support.StepListener;
import dev.permacode.pipeline.support.UsageException;
import dev.permacode.pipeline.tasks.CountTask;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description =
        "Print the exact number of distinct codes in bitmap files or tables. Only --label needs a cluster.")
final class CountCommand extends CountingCommand {
  @Mixin final ConnectionOptions cluster = new ConnectionOptions();

  @Option(names = "--by-name", description = "Count files of the same name together.")
  boolean byName;

  @Option(names = "--by", paramLabel = "G", description = "Count each group of a table's rows.")
  List<String> by = new ArrayList<>();

  @Option(
      names = "--span",
      paramLabel = "NAME:G",
      description = "Give every group of G all of this set, as for a retention curve.")
  List<Question.Span> spans = new ArrayList<>();

  @Option(
      names = "--pairs",
      paramLabel = "G",
      description = "For each two groups of G, count the codes that both have.")
  @Nullable String pairs;

  @Option(
      names = "--label",
      paramLabel = "G=DICT",
      description = "Print the values of a column of groups that are DICT's codes.")
  Map<String, String> labels = new LinkedHashMap<>();

  @Option(
      names = "--require",
      paramLabel = "C=FROM..TO",
      description = "Count these days, hours or integers, and refuse if one has no table.")
  List<RequiredRange> ranges = new ArrayList<>();

  @Option(
      names = "--made-from",
      paramLabel = "PATH",
      description = "Refuse unless the tables sum up these coded rows as they are now.")
  List<String> madeFrom = new ArrayList<>();

  @Option(
      names = "--top",
      paramLabel = "N",
      description = "With --by or --pairs, print only the N largest groups.")
  @Nullable Integer top;

  @Option(
      names = "--column",
      paramLabel = "C",
      description = "A table's column of bitmaps. Default: bitmap.")
  @Nullable String column;

  @Mixin final QuestionOptions asked = new QuestionOptions();
  @Mixin final CatalogsOption catalogs = new CatalogsOption();

  /** The snapshots of the events that Iceberg tables' bitmaps are from. */
  private List<TableCommands.Source> sources = List.of();

  record Total(
      long count,
      int files,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<TableCommands.Source> sources) {}

  /** The files' name without its ending, and the group that it stands for if that is text. */
  record Row(String name, @Nullable String group, long count) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    PathOptions.check(paths, null, "", null);
    PathOptions.check(madeFrom, null, "", null);
    List<String> groups = breakdown().by();
    Question question =
        asked
            .question(ranges.stream().flatMap(it -> it.conditions().stream()).toList())
            .spanning(spans, groups);
    boolean asksTables =
        column != null
            || !groups.isEmpty()
            || !madeFrom.isEmpty()
            || !question.equals(Question.EVERY_ROW);
    UsageException.check(
        !byName || !asksTables,
        "--by-name is for a file for each group, and the other options are for tables.");
    UsageException.check(
        top == null || (top > 0 && !groups.isEmpty()),
        "--top needs --by or --pairs, and a number from 1.");
    UsageException.check(
        pairs == null || !by.contains(pairs), "--pairs needs a column that --by does not name.");
    UsageException.check(
        groups.containsAll(labels.keySet()), "--label needs a column that --by or --pairs names.");
    UsageException.check(
        !madeFrom.contains(PathOptions.STANDARD_STREAM), "--made-from needs files.");
    Merging merging = synonyms.merging(assumeSame, Synonyms.UNSAID, groups, question);
    if (TableOptions.areAmong(paths)) {
      countInTables(question, merging);
      return Exit.DONE;
    }
    try (var opened = input.open(paths, "stdin", null, memory.spillFolder())) {
      if (asksTables) {
        print(count(opened.selection(), question, merging));
      } else if (byName) {
        printByName(
            memory
                .pipeline()
                .run(CountTask.byName(opened.selection(), merging), StepListener.NONE));
      } else {
        var total =
            memory.pipeline().run(CountTask.ofAll(opened.selection(), merging), StepListener.NONE);
        printer.print(total, Long.toString(total.count()));
      }
    }
    return Exit.DONE;
  }

  private CountTask.Breakdown breakdown() {
    return new CountTask.Breakdown(
        Stream.concat(by.stream(), Stream.ofNullable(pairs)).toList(), pairs != null);
  }

  private CountTask.Answer count(DatasetSource tables, Question question, Merging merging)
      throws IOException, InterruptedException {
    Requirements required =
        new Requirements(
            ranges,
            madeFrom.isEmpty()
                ? null
                : input.open(madeFrom, "", null, memory.spillFolder()).selection());
    return memory
        .pipeline()
        .run(
            CountTask.inTables(tables, column, question, breakdown(), required, merging),
            StepListener.NONE);
  }

  private void countInTables(Question question, Merging merging)
      throws IOException, InterruptedException {
    UsageException.check(!byName, "--by-name is for a file for each group. For tables, use --by.");
    UsageException.check(
        madeFrom.isEmpty(),
        "--made-from is for folders. A count of Iceberg tables tells which snapshot of the events it is from.");
    var counted =
        TableCommands.readSets(
            catalogs,
            memory,
            paths,
            column,
            breakdown().by(),
            question,
            /* needsEveryPeriod= */ !ranges.isEmpty(),
            merging,
            files -> count(files, question, merging));
    sources = counted.sources();
    print(counted.result());
    if (!printer.json) {
      // Standard output has only the counts, for scripts.
      sources.forEach(
          it ->
              Invocation.current()
                  .caller()
                  .messages()
                  .println(Terminal.message("From " + it.words() + ".")));
    }
  }

  private void print(CountTask.Answer answer) {
    if (breakdown().by().isEmpty()) {
      printer.print(
          new Total(answer.total().count(), answer.files(), sources),
          Long.toString(answer.total().count()));
      return;
    }
    GroupCounts groups = answer.groups();
    if (!labels.isEmpty()) {
      try (Permacode permacode = cluster.connect(cluster.clientOptions())) {
        for (var label : labels.entrySet()) {
          Snapshot version =
              cluster.firstAnswer(() -> permacode.dictionary(label.getValue()).latest());
          groups = DecodedGroups.of(groups, answer.columns(), label.getKey(), version, assumeSame);
        }
      }
    }
    new GroupLines(printer, groups, by, sources)
        .print(top == null ? groups.inOrder() : groups.top(top));
  }

  private void printByName(List<Unions.Named> counts) {
    if (printer.json || !counts.isEmpty()) {
      printer.print(
          counts.stream()
              .map(named -> new Row(named.stem(), GroupName.text(named.stem()), named.count()))
              .toList(),
          counts.stream()
              .map(named -> GroupName.label(named.stem()) + "\t" + named.count())
              .collect(joining("\n")));
    }
  }
}
