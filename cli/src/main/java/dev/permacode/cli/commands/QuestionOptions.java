package dev.permacode.cli.commands;

import dev.permacode.pipeline.counts.Condition;
import dev.permacode.pipeline.counts.Question;
import dev.permacode.pipeline.counts.SetExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which codes of some tables of bitmaps a command is about. */
final class QuestionOptions {
  @Option(
      names = "--where",
      paramLabel = "COND",
      description =
          "Take only the rows of a table of bitmaps that meet it, such as 'dt>=2026-01-05' or 'country in (de, fr)'.")
  List<Condition> where = new ArrayList<>();

  @Option(
      names = "--set",
      paramLabel = "NAME:COND",
      description = "Name the union of the rows that meet it. Give a NAME twice to require both.")
  List<Question.SetCondition> sets = new ArrayList<>();

  @Option(
      names = "--of",
      paramLabel = "EXPR",
      description = "Sets' names with &, |, - and brackets, such as '(a & b) - c'.")
  @Nullable SetExpression of;

  Question question() {
    return question(List.of());
  }

  Question question(List<Condition> more) {
    return Question.of(Stream.concat(where.stream(), more.stream()).toList(), sets, of);
  }
}
