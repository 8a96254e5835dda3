package dev.permacode.cli.commands;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.permacode.cli.support.Table;
import dev.permacode.client.Permacode;
import java.util.List;
import picocli.CommandLine.Command;

@Command(description = "List a dictionary's versions, oldest first.")
final class VersionsCommand extends DictionaryCommand {
  record Row(
      long version, String loadId, @JsonProperty("new") long added, long size, long retired) {}

  @Override
  void run(Permacode permacode) {
    List<Row> rows =
        dictionary(permacode).versions().stream()
            .map(
                each ->
                    new Row(
                        each.version(), each.loadId(), each.added(), each.size(), each.retired()))
            .toList();
    Table table = new Table("VERSION", "LOAD", "NEW", "SIZE", "RETIRED");
    rows.forEach(
        row ->
            table.add(
                row.version(),
                row.loadId().isEmpty() ? "(resume)" : row.loadId(),
                row.added(),
                row.size(),
                row.retired()));
    printer.print(rows, table.toString());
  }
}
