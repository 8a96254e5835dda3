package dev.permacode.cli.commands;

import dev.permacode.formats.Columns;
import dev.permacode.pipeline.support.UsageException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The further columns of one pass. */
final class AlsoOption {
  /** Each dictionary's load takes a share of the memory, and a place among the open loads. */
  private static final int MOST_COLUMNS = 64;

  record Also(String dictionary, String column) {}

  @Option(
      names = "--also",
      paramLabel = "DICT2=C2",
      converter = Parser.class,
      description = "Another column and its dictionary, in the same pass. Repeatable.")
  List<Also> columns = new ArrayList<>();

  void checkUsage(@Nullable String first) {
    UsageException.check(
        columns.isEmpty() || first != null, "--also needs --column, for the first dictionary.");
    UsageException.check(
        columns.size() < MOST_COLUMNS, "One pass takes at most " + MOST_COLUMNS + " columns.");
    Set<String> seen = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (Also also : columns) {
      UsageException.check(
          !also.column.equalsIgnoreCase(first) && seen.add(also.column),
          "The column " + Columns.show(also.column) + " is given twice.");
    }
  }

  void checkVersion(String first, VersionOption option) {
    UsageException.check(
        option.number == null || !namesAnotherThan(first),
        "--version is one dictionary's, and --also names another. Leave one of them out.");
  }

  boolean namesAnotherThan(String dictionary) {
    return columns.stream().anyMatch(also -> !also.dictionary.equals(dictionary));
  }

  static final class Parser implements ITypeConverter<Also> {
    @Override
    public Also convert(String text) {
      int equals = text.indexOf('=');
      if (equals <= 0 || equals == text.length() - 1) {
        throw new TypeConversionException(
            "Give a dictionary and a column, such as device=device_id.");
      }
      return new Also(text.substring(0, equals), text.substring(equals + 1));
    }
  }
}
