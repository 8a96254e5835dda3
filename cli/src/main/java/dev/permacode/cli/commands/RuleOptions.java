package dev.permacode.cli.commands;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.values.Fraction;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.ValueKind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** A dictionary's rule for values. What is not given stays as it is. */
final class RuleOptions {
  @Option(
      names = "--as",
      paramLabel = "uuid|integer|bytes",
      description =
          "Read every spelling of an id as one value; or take exact bytes, and suspect none.")
  @Nullable ValueKind kind;

  @Option(names = "--null", paramLabel = "TEXT", description = "This value is a null. Repeatable.")
  List<String> nulls = new ArrayList<>();

  @Option(
      names = "--max-invalid",
      paramLabel = "SHARE",
      converter = Fractions.class,
      description = "So many of a load's rows, as 1%% or 0.01, may be of another kind. At first 0.")
  @Nullable Fraction maxInvalid;

  @Option(
      names = "--max-new",
      paramLabel = "N",
      converter = Limits.class,
      description = "Refuse a load that adds more strings. At first 'unlimited'.")
  @Nullable Long maxNew;

  @Option(
      names = "--raw-digests",
      negatable = true,
      description =
          "Raw UUIDs may be digests such as MD5's, so take those that look like text too.")
  @Nullable Boolean rawDigests;

  boolean isEmpty() {
    return kind == null
        && nulls.isEmpty()
        && maxInvalid == null
        && maxNew == null
        && rawDigests == null;
  }

  Rule applyTo(Rule old) {
    return (kind == null ? old : old.withKind(kind))
        .withMoreNulls(nulls)
        .withMaxInvalid(maxInvalid == null ? old.maxInvalid() : maxInvalid)
        .withMaxNew(maxNew == null ? old.maxNew() : maxNew)
        .withRawDigests(rawDigests == null ? old.rawDigests() : rawDigests);
  }

  static final class Fractions implements ITypeConverter<Fraction> {
    @Override
    public Fraction convert(String text) {
      try {
        return Fraction.parse(text);
      } catch (PermacodeException notOne) {
        throw new TypeConversionException(notOne.getMessage());
      }
    }
  }

  static final class Limits implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      if (!text.matches("\\d{1,18}|unlimited")) {
        throw new TypeConversionException("Give a whole number, or 'unlimited'.");
      }
      return text.equals("unlimited") ? Rule.NO_LIMIT : Long.parseLong(text);
    }
  }
}
