package dev.permacode.cli.commands;

import dev.permacode.cli.support.Table;
import dev.permacode.cli.support.Times;
import dev.permacode.client.Permacode;
import dev.permacode.core.protocol.DictionaryInfo;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

@Command(description = "List the dictionaries.")
final class ListCommand extends ClientCommand {
  record Row(
      String dictionary,
      String identity,
      String state,
      long version,
      long size,
      long strings,
      @Nullable String changed,
      @Nullable String backedUp,
      int shards,
      int replicas) {}

  @Override
  void run(Permacode permacode) {
    List<Row> rows = cluster.firstAnswer(permacode::list).stream().map(ListCommand::row).toList();
    Table table =
        new Table("DICTIONARY", "STATE", "VERSION", "STRINGS", "CHANGED", "BACKUP", "IDENTITY");
    for (Row row : rows) {
      table.add(
          row.dictionary(),
          row.state(),
          row.version(),
          row.strings(),
          Objects.toString(row.changed(), "-"),
          Objects.toString(row.backedUp(), "-"),
          row.identity());
    }
    printer.print(rows, table.toString());
  }

  private static Row row(DictionaryInfo it) {
    return new Row(
        it.name(),
        it.identity(),
        it.state().toString(),
        it.version(),
        it.size(),
        it.strings(),
        Times.instant(it.changedMillis()),
        Times.instant(it.backedUpMillis()),
        it.shards(),
        it.replicas());
  }
}
