package dev.permacode.cli.commands;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where the settings of Iceberg's catalogs are. */
final class CatalogsOption {
  @Option(
      names = "--catalogs",
      paramLabel = "FILE",
      description = "Iceberg catalogs, with Spark's keys. Default: $PERMACODE_CATALOGS.")
  @Nullable Path file;
}
