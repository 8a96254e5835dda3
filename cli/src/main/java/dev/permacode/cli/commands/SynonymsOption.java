package dev.permacode.cli.commands;

import dev.permacode.pipeline.counts.Merging;
import dev.permacode.pipeline.counts.Question;
import dev.permacode.pipeline.counts.Synonyms;
import dev.permacode.pipeline.support.UsageException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Option;

/** Which names of groups are one group. */
final class SynonymsOption {
  @Option(
      names = "--as",
      paramLabel = "[G=]KIND",
      description =
          "Groups that spell one integer, number, uuid, boolean, time or text are one. With bytes, they stay apart. With several columns, name each.")
  private List<String> said = new ArrayList<>();

  /** A word about one column never holds for another, whose groups it might wrongly join. */
  Merging merging(boolean assumeSame, Synonyms unsaid, List<String> by, Question question) {
    Map<String, Synonyms> byColumn = new LinkedHashMap<>();
    by.forEach(column -> byColumn.put(column, unsaid));
    question.conditions().forEach(condition -> byColumn.put(condition.column(), unsaid));
    String first = byColumn.keySet().stream().findFirst().orElse("");
    Synonyms ofFiles = unsaid;
    Set<String> named = new HashSet<>();
    for (String word : said) {
      int equals = word.lastIndexOf('=');
      String column = equals < 0 ? first : word.substring(0, equals);
      Synonyms kind =
          Synonyms.named(word.substring(equals + 1))
              .orElseThrow(
                  () ->
                      new UsageException(
                          "--as can read groups as integer, number, uuid, boolean, time, text or bytes."));
      UsageException.check(
          equals >= 0 || byColumn.size() < 2,
          "With several columns, say which is meant, as in --as %s=%s.".formatted(first, word));
      UsageException.check(
          equals < 0 || byColumn.containsKey(column),
          "--as %s is about a column that no --by, --where or --set names.".formatted(word));
      UsageException.check(named.add(column), "Give --as only once for each column.");
      if (byColumn.replace(column, kind) == null) {
        ofFiles = kind;
      }
    }
    return new Merging(assumeSame, ofFiles, byColumn);
  }
}
