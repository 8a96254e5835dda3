package dev.permacode.cli.commands;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.permacode.cli.support.Exit;
import dev.permacode.cli.support.Invocation;
import dev.permacode.cli.support.Terminal;
import dev.permacode.pipeline.counts.GroupLabel;
import dev.permacode.pipeline.counts.GroupName;
import dev.permacode.pipeline.counts.Merging;
import dev.permacode.pipeline.counts.Question;
import dev.permacode.pipeline.counts.Synonyms;
import dev.permacode.pipeline.counts.Unions;
import dev.permacode.pipeline.support.StepListener;
import dev.permacode.pipeline.support.UsageException;
import dev.permacode.pipeline.tasks.CountTask;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description =
        "Print the exact number of distinct codes in bitmap files or tables. It needs no cluster.")
final class CountCommand extends CountingCommand {
  /** So that a script can give the same options to every command. */
  @Option(
      names = {"--cluster", "--timeout", "--credential"},
      hidden = true)
  List<String> unused = new ArrayList<>();

  @Option(names = "--by-name", description = "Count files of the same name together.")
  boolean byName;

  @Option(names = "--by", paramLabel = "G", description = "Count each group of a table's rows.")
  List<String> by = new ArrayList<>();

  @Option(
      names = "--top",
      paramLabel = "N",
      description = "With --by, print only the N largest groups.")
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

  /** A name that is not text is given as it is printed. */
  record GroupRow(
      Map<String, @Nullable String> group,
      long count,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<TableCommands.Source> sources) {}

  /** The files' name without its ending, and the group that it stands for if that is text. */
  record Row(String name, @Nullable String group, long count) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    PathOptions.check(paths, null, "", null);
    Question question = asked.question();
    boolean asksTables = column != null || !by.isEmpty() || !question.equals(Question.EVERY_ROW);
    UsageException.check(
        !byName || !asksTables,
        "--by-name is for a file for each group, and the other options are for tables.");
    UsageException.check(
        top == null || (top > 0 && !by.isEmpty()), "--top needs --by, and a number from 1.");
    Merging merging = synonyms.merging(assumeSame, Synonyms.UNSAID, by, question);
    if (TableOptions.areAmong(paths)) {
      countInTables(question, merging);
      return Exit.DONE;
    }
    try (var opened = input.open(paths, "stdin", null, memory.spillFolder())) {
      if (asksTables) {
        var task = CountTask.inTables(opened.selection(), column, question, by, merging);
        print(memory.pipeline().run(task, StepListener.NONE));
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

  private void countInTables(Question question, Merging merging)
      throws IOException, InterruptedException {
    UsageException.check(!byName, "--by-name is for a file for each group. For tables, use --by.");
    var counted =
        TableCommands.readSets(
            catalogs,
            memory,
            paths,
            column,
            by,
            question,
            merging,
            files ->
                memory
                    .pipeline()
                    .run(
                        CountTask.inTables(files, column, question, by, merging),
                        StepListener.NONE));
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
    List<CountTask.Group> groups =
        top == null
            ? answer.groups()
            : answer.groups().stream()
                .sorted(Comparator.comparingLong(group -> -group.count()))
                .limit(top)
                .toList();
    if (by.isEmpty()) {
      printer.print(
          new Total(answer.total().count(), answer.files(), sources),
          Long.toString(answer.total().count()));
    } else if (printer.json) {
      printer.print(groups.parallelStream().map(this::rowOf).toList(), "");
    } else if (!groups.isEmpty()) {
      printer.print(
          groups, groups.parallelStream().map(CountCommand::lineOf).collect(joining("\n")));
    }
  }

  private GroupRow rowOf(CountTask.Group group) {
    Map<String, @Nullable String> names = new LinkedHashMap<>();
    for (int position = 0; position < by.size(); position++) {
      GroupLabel label = group.labels().get(position);
      names.put(
          by.get(position),
          label.name() != null && label.text() == null ? label.stem() : label.text());
    }
    return new GroupRow(names, group.count(), sources);
  }

  private static String lineOf(CountTask.Group group) {
    return group.labels().stream().map(GroupLabel::toString).collect(joining("\t"))
        + "\t"
        + group.count();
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
