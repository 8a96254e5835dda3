package dev.permacode.cli.commands;

import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.DictionaryInfo;
import dev.permacode.core.protocol.Version;
import dev.permacode.pipeline.support.UsageException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description =
        "Take loads again after an import, a restore or a hold; or with --after, after lost history, whose versions are given up for good.",
    footer = {
      "",
      "If the voters' newest catalog/ folders still exist, don't resume: stop all loads and nodes, put those back, and start the nodes. That loses whatever was committed on the restored ones, so first see in 'permacode status' whether any dictionary has a later version than was restored. After a resume it is too late.",
      "",
      "CODE is the largest size that any load of DICT has reported or an output's manifest holds, or any larger number. The lost versions' values get new codes, so make their outputs again. See docs/history.md."
    })
final class ResumeCommand extends ClientCommand {
  @Parameters(arity = "0..1", paramLabel = "DICT", description = "The dictionary's name.")
  @Nullable String name;

  @Option(
      names = "--after",
      paramLabel = "CODE",
      description = "The highest code that may be in use, or more. New codes start above it.")
  @Nullable Long after;

  @Option(
      names = "--nothing-lost",
      description =
          "Instead of DICT and CODE, after a move or a copy: you vouch that nothing was loaded since the folders were copied. Resumes every stopped dictionary, and retires no codes.")
  boolean nothingLost;

  @Option(
      names = "--old-rule",
      description =
          "With DICT: give up a lost 'alter' too, and go on under the rule that survives.")
  boolean oldRule;

  @Option(
      names = "--erase-again",
      description =
          "Go on though a lost erasure has no list in the witness. You must then repeat it.")
  boolean eraseAgain;

  @Option(
      names = "--without",
      paramLabel = "HOST:PORT",
      split = ",",
      converter = ListedAddress.class,
      description =
          "With no leader: go on without these voters, which are gone for good. 'status' names them.")
  List<Address> without = new ArrayList<>();

  record Report(String dictionary, long version, long retired, long size, boolean held) {}

  @Override
  void checkUsage() {
    UsageException.check(
        nothingLost
            ? name == null && after == null && !oldRule
            : name != null && (after != null || !oldRule),
        "Give DICT alone after an import or a restore. After lost history give DICT and --after CODE, or else only --nothing-lost.");
  }

  @Override
  boolean reportsAChange() {
    return true;
  }

  @Override
  void run(Permacode permacode) {
    if (!without.isEmpty()) {
      permacode.allowResumeWithout(without.toArray(Address[]::new));
    }
    if (name != null && after != null) {
      String dictionary = name;
      long code = after;
      Version version =
          cluster.firstAnswer(
              () ->
                  eraseAgain
                      ? permacode.resumeToEraseAgain(dictionary, OptionalLong.of(code), oldRule)
                      : oldRule
                          ? permacode.resumeUnderOldRule(dictionary, code)
                          : permacode.resume(dictionary, code));
      Report report = report(dictionary, version, listAfterwards(permacode));
      printer.print(report, describe(report));
    } else if (name != null) {
      String dictionary = name;
      Version newest =
          cluster.firstAnswer(
              () ->
                  eraseAgain
                      ? permacode.resumeToEraseAgain(dictionary, OptionalLong.empty(), false)
                      : permacode.resume(dictionary));
      printer.print(
          report(dictionary, newest, List.of()),
          "%s takes loads, and new codes start above %d.".formatted(dictionary, newest.size()));
    } else {
      Map<String, Version> resumed =
          cluster.firstAnswer(
              eraseAgain ? permacode::resumeAllToEraseAgain : permacode::resumeWithNothingLost);
      List<DictionaryInfo> all = listAfterwards(permacode);
      List<Report> reports =
          resumed.entrySet().stream().map(it -> report(it.getKey(), it.getValue(), all)).toList();
      Stream<String> takenOver =
          all.stream()
              .filter(it -> it.state() == DictionaryInfo.State.STOPPED)
              .map(it -> it.name() + " stays stopped: see 'permacode status'.");
      printer.print(
          reports,
          reports.isEmpty()
              ? "No dictionary is stopped."
              : Stream.concat(reports.stream().map(ResumeCommand::describe), takenOver)
                  .collect(Collectors.joining("\n")));
    }
  }

  private static List<DictionaryInfo> listAfterwards(Permacode permacode) {
    try {
      return permacode.list();
    } catch (PermacodeException e) {
      throw new PermacodeException(
          PermacodeException.Kind.OUTCOME_UNKNOWN,
          "It was resumed, but loads may still be held: see 'permacode list'. " + e.getMessage(),
          e);
    }
  }

  private static Report report(String dictionary, Version version, List<DictionaryInfo> all) {
    return new Report(
        dictionary,
        version.version(),
        version.retired(),
        version.size(),
        all.stream()
            .filter(it -> it.name().equals(dictionary))
            .anyMatch(it -> it.state() == DictionaryInfo.State.HELD || it.state().isUnfinished()));
  }

  private static String describe(Report report) {
    String codes =
        report.held() && report.retired() == 0
            ? "It has version %d, with codes up to %d.".formatted(report.version(), report.size())
            : "Version %d retired %d unused codes, and new ones start above %d."
                .formatted(report.version(), report.retired(), report.size());
    if (report.retired() > 0) {
      codes +=
          " Lost values that were erased stay so when you load them again, unless the witness was lost too or they were erased before format 7: then repeat the erasures.";
    }
    return (report.held()
            ? "%1$s is not stopped, but its loads are still held after an import or a restore. %2$s Once it has every code that is in use, run 'permacode resume %1$s'."
            : "%1$s takes loads. %2$s")
        .formatted(report.dictionary(), codes);
  }
}
