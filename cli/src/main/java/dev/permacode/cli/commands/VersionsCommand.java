package dev.permacode.cli.commands;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.permacode.cli.support.Table;
import dev.permacode.cli.support.Times;
import dev.permacode.client.Permacode;
import dev.permacode.core.protocol.Version;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(description = "List a dictionary's versions, oldest first.")
final class VersionsCommand extends DictionaryCommand {
  record Row(
      long version,
      String loadId,
      @JsonProperty("new") long added,
      long size,
      long retired,
      String kind,
      @Nullable String time,
      @Nullable String credential) {}

  @Option(names = "--last", paramLabel = "<count>", description = "Only so many of the newest.")
  private long last = Long.MAX_VALUE;

  @Option(names = "--up-to", paramLabel = "<version>", description = "None after this one.")
  private long upTo = Long.MAX_VALUE;

  @Override
  void run(Permacode permacode) {
    List<Row> rows =
        dictionary(permacode).lastVersions(last, upTo).stream().map(VersionsCommand::row).toList();
    Table table =
        new Table("VERSION", "LOAD", "NEW", "SIZE", "RETIRED", "KIND", "TIME", "CREDENTIAL");
    for (Row row : rows) {
      table.add(
          row.version(),
          row.loadId().isEmpty() ? "(" + row.kind() + ")" : row.loadId(),
          row.added(),
          row.size(),
          row.retired(),
          row.kind(),
          Objects.toString(row.time(), "-"),
          Objects.toString(row.credential(), "-"));
    }
    printer.print(rows, table.toString());
  }

  private static Row row(Version it) {
    return new Row(
        it.version(),
        it.loadId(),
        it.added(),
        it.size(),
        it.retired(),
        it.kind().name().toLowerCase(Locale.ROOT),
        Times.instant(it.timeMillis()),
        it.credential().isEmpty() ? null : it.credential());
  }
}
