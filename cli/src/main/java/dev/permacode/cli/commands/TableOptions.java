package dev.permacode.cli.commands;

import dev.permacode.core.env.Address;
import dev.permacode.pipeline.support.UsageException;
import dev.permacode.store.Locations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/** The options of a command that can make an Iceberg table match its source. */
final class TableOptions {
  /** A list of what is allowed, so that no option of folders is ever passed over in silence. */
  private static final Set<String> ALSO_FOR_TABLES =
      Set.of(
          "--also",
          "--as",
          "--as-is",
          "--assume-same",
          "--by",
          "--cluster",
          "--column",
          "--credential",
          "--drop-values",
          "--dry-run",
          "--exact",
          "--json",
          "--local",
          "--max-new",
          "--memory",
          "--missing",
          "--null",
          "--on-workers",
          "--out",
          "--spill-dir",
          "--table",
          "--timeout");

  private static final Set<String> ONLY_FOR_TABLES =
      Set.of(
          "--empty",
          "--every",
          "--follow",
          "--insecure",
          "--metrics",
          "--rebuild",
          "--restate",
          "--step-size");

  @Mixin final CatalogsOption catalogs = new CatalogsOption();

  @Option(
      names = "--rebuild",
      description = "Allow undoing others' changes to a table, and replacing its lost codes.")
  boolean rebuild;

  @Option(
      names = "--empty",
      paramLabel = "PARTITION",
      description = "Like --restate, but only while the partition is within --since. Repeatable.")
  List<String> mayEmpty = new ArrayList<>();

  @Option(
      names = "--restate",
      paramLabel = "PARTITION",
      description =
          "Make this partition of a table match its source, whatever it loses. Repeatable.")
  List<String> restate = new ArrayList<>();

  @Option(names = "--follow", description = "Keep a table up to date, until SIGTERM or SIGINT.")
  boolean follow;

  @Option(
      names = "--every",
      paramLabel = "SECONDS",
      description = "How often --follow looks for changes. Default: 10.")
  @Nullable Duration every;

  @Option(
      names = "--metrics",
      paramLabel = "HOST:PORT",
      description = "Where --follow serves /metrics, /health and /ready.")
  @Nullable Address metrics;

  @Option(names = "--insecure", description = "Let --metrics listen anywhere, in plain text.")
  boolean insecure;

  @Option(
      names = "--step-size",
      paramLabel = "SIZE",
      converter = StepBytes.class,
      description =
          "How much of a table is read between commits. Default: 32g, or less in little memory.")
  @Nullable Long stepBytes;

  @Spec(Spec.Target.MIXEE)
  @Nullable CommandSpec command;

  static boolean areAmong(List<String> paths) {
    return paths.stream().anyMatch(Locations::namesATable);
  }

  /** For a command whose --out is a table. */
  void checkUsage(List<String> paths) {
    for (String option : given()) {
      UsageException.check(
          ALSO_FOR_TABLES.contains(option)
              || ONLY_FOR_TABLES.contains(option)
              || option.equals("--catalogs")
              || (option.equals("--since") && !paths.isEmpty()),
          option + " is for files and folders, and a table needs none. Leave it out.");
    }
    UsageException.check(
        paths.isEmpty() || (paths.size() == 1 && areAmong(paths)),
        "A table is made from one other table. Give its name as the only PATH, as in iceberg://lake/ads.events.");
    UsageException.check(
        follow || (every == null && metrics == null), "--every and --metrics need --follow.");
    UsageException.check(metrics != null || !insecure, "--insecure needs --metrics.");
    UsageException.check(
        !(follow && given().contains("--dry-run")), "Give --follow or --dry-run, and not both.");
  }

  /** For a command whose --out is no table. */
  void checkUnused(boolean hasSince) {
    for (String option : given()) {
      UsageException.check(
          !ONLY_FOR_TABLES.contains(option),
          option + " is for a table as --out, such as iceberg://lake/ads.coded.");
    }
    UsageException.check(
        !hasSince, "--since is for a table as --out, such as iceberg://lake/ads.coded.");
  }

  private List<String> given() {
    return Objects.requireNonNull(command).commandLine().getParseResult().matchedOptions().stream()
        .map(OptionSpec::longestName)
        .toList();
  }

  /** Unlike a process's memory, a step may be tiny. */
  static final class StepBytes implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      Matcher parts =
          Pattern.compile("([1-9][0-9]{0,5})([kmgt])(i?b)?").matcher(text.toLowerCase(Locale.ROOT));
      if (!parts.matches()) {
        throw new TypeConversionException("write a whole number and a unit, such as 512m or 8g.");
      }
      return Long.parseLong(parts.group(1)) << (10 * " kmgt".indexOf(parts.group(2)));
    }
  }
}
