package dev.permacode.iceberg.commands;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Table;
import org.junit.jupiter.api.Test;

/** Manifests have each file's least and greatest values, so they are no more open than it is. */
final class PrivateTablesTest extends TableWorkbench {
  private List<String> modesAfterALoad() throws Exception {
    cli.inShell("umask 022; \"$@\"").run(loading()).succeeded();
    Table coded = lake.table("coded");
    return List.of(
        modeOf(coded.currentSnapshot().dataManifests(coded.io()).getFirst().path()),
        modeOf(coded.currentSnapshot().manifestListLocation()),
        modeOf(((BaseTable) coded).operations().current().metadataFileLocation()));
  }

  private static String modeOf(String path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(Path.of(path)));
  }

  @Test
  void metadataHasTheModeOfTheFilesThatItTellsOf() throws Exception {
    lake.createEvents();
    List<String> seen = new ArrayList<>();
    for (String mode : List.of("rw-r--r--", "rw-r-----", "rw-------")) {
      lake.addEvents(seen.size(), "mail", "ann");
      for (FileScanTask task : TestLake.filesOf(lake.table("events"))) {
        if (!seen.contains(task.file().location())) {
          seen.add(task.file().location());
          Files.setPosixFilePermissions(
              Path.of(task.file().location()), PosixFilePermissions.fromString(mode));
        }
      }

      assertThat(modesAfterALoad()).containsOnly(mode);
    }
  }
}
