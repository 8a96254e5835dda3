package dev.permacode.cli.commands;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.core.values.Cells;
import dev.permacode.core.values.Form;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.ValueKind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Change a dictionary's rule for values, or with no option show it.")
final class AlterCommand extends DictionaryCommand {
  @Mixin RuleOptions changes = new RuleOptions();

  @Option(
      names = "--not-null",
      paramLabel = "TEXT",
      description = "Take back an earlier --null. Repeatable.")
  List<String> notNulls = new ArrayList<>();

  @Option(
      names = "--exact",
      description =
          "Leave --as uuid or integer, though any other spelling of a held id then gets a second code.")
  boolean exact;

  record Report(
      String dictionary,
      @Nullable String as,
      List<String> nulls,
      String maxInvalid,
      @Nullable Long maxNew,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean rawDigests) {}

  @Override
  boolean reportsAChange() {
    return !changes.isEmpty() || !notNulls.isEmpty();
  }

  @Override
  void run(Permacode permacode) {
    Dictionary dictionary = dictionary(permacode);
    UnaryOperator<Rule> change = old -> changes.applyTo(withoutNotNulls(old));
    Rule rule =
        !reportsAChange()
            ? dictionary.rule()
            : exact ? dictionary.alterExactly(change) : dictionary.alter(change);
    printer.print(
        new Report(
            name,
            rule.kindGiven() ? rule.kind().toString() : null,
            rule.nulls(),
            rule.maxInvalid().toString(),
            rule.maxNew() == Rule.NO_LIMIT ? null : rule.maxNew(),
            rule.rawDigests()),
        describe(rule));
  }

  private Rule withoutNotNulls(Rule old) {
    return old.withNulls(old.nulls().stream().filter(text -> !notNulls.contains(text)).toList());
  }

  private String describe(Rule rule) {
    List<String> lines = new ArrayList<>();
    lines.add(
        rule.kindGiven()
            ? "%s reads values as %s.".formatted(name, rule.kind())
            : "%s has no kind: it takes exact bytes, and refuses a second spelling."
                .formatted(name));
    if (!rule.forms().get(0).equals(Form.STANDARD)) {
      String id = rule.kind() == ValueKind.UUID ? "6513270e-269e-4d37-b2a7-4de452e6b438" : "7";
      lines.add("It keeps the spelling that it held, as in " + Cells.show(rule.write(id)) + ".");
    }
    if (rule.forms().size() > 1 || rule.strays().length > 0) {
      lines.add("Ids that it held in other spellings keep their codes, which slows loads.");
    }
    if (rule.rawDigests()) {
      lines.add("Its raw UUIDs may be digests that look like text.");
    }
    if (!rule.nulls().isEmpty()) {
      lines.add(
          rule.nulls().stream()
              .map(text -> Cells.show(Cells.ofText(text)))
              .collect(Collectors.joining(", ", "Nulls: ", ".")));
    }
    if (rule.maxInvalid().billionths() > 0) {
      lines.add("Up to " + rule.maxInvalid() + " of a load's rows may be invalid.");
    }
    if (rule.maxNew() != Rule.NO_LIMIT) {
      lines.add("A load may add up to " + rule.maxNew() + " strings.");
    }
    return String.join("\n", lines);
  }
}
