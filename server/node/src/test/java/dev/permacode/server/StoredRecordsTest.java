package dev.permacode.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * The codec finds a record's layout by reflection, so moving a component changes the stored format.
 * The manual lists every stored record, and this holds the code to it.
 */
class StoredRecordsTest {
  private static final List<String> ROOTS =
      List.of(
          "server.replica.Membership$Identity",
          "server.replica.Witness$Saved",
          "storage.PackFile$Directory",
          "storage.Contents",
          "server.catalog.Command",
          "server.catalog.Catalog$Saved",
          "server.catalog.VersionRecord");

  @Test
  void everyStoredRecordIsAsTheManualSays() throws IOException, ClassNotFoundException {
    List<Class<?>> roots = new ArrayList<>();
    for (String root : ROOTS) {
      roots.add(Class.forName("dev.permacode." + root));
    }
    String manual = Files.readString(Path.of("../../docs/storage-format.md"));
    String listed = manual.split("```records\n", -1)[1].split("```", -1)[0];
    assertThat(RecordLayouts.of(roots))
        .as("A change here needs a new format version, and a way to read the old one.")
        .isEqualTo(listed.strip().replaceAll("\n +", " "));
  }
}
