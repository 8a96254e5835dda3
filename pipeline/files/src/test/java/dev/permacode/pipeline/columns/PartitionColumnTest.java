package dev.permacode.pipeline.columns;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Batches;
import dev.permacode.formats.ReadOptions;
import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.dataset.Part;
import dev.permacode.pipeline.folders.input.Selection;
import dev.permacode.store.LocalFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A column that is a folder's still needs to know where the file's rows are. */
final class PartitionColumnTest {
  @TempDir Path folder;

  private int rows(String text, String... columns) throws Exception {
    Files.writeString(Files.createDirectories(folder.resolve("day=1")).resolve("a.tsv"), text);
    List<InputFile> files = Selection.of(new LocalFile(folder)).values(Part.WHOLE).files();
    Column first =
        Column.openEach(files, List.of(columns), _ -> ReadOptions.DEFAULT).getFirst().getFirst();
    int rows = 0;
    try (Batches<Strings> batches = first.input().readValues(0)) {
      for (Strings batch; (batch = batches.next()) != null; ) {
        rows += batch.count();
      }
    }
    return rows;
  }

  @Test
  void rowsThatCanBeToldApartInTwoWaysAreRefused() {
    assertThatThrownBy(() -> rows("user\tq\nann\t\"red\nbo\tsocks\ncy\t27\"\n", "day"))
        .hasMessageContaining("--quote");
    assertThatThrownBy(() -> rows("ann\tshoes\nbo\tsocks\n", "day"))
        .hasMessageContaining("--no-header");
    assertThatThrownBy(() -> rows("user\tn\na1\t1\nb2\t1\nTotal\t2\n", "day"))
        .hasMessageContaining("totals");
    assertThatThrownBy(() -> rows("user\nann\nuser\nbo\n", "day"))
        .hasMessageContaining("repeats the header");
  }

  @Test
  void noCellIsSuspectAndAnOwnColumnVouchesForTheHeader() throws Exception {
    assertThat(rows("q\tuser\na\u0001b\tann\n", "day")).isOne();
    assertThat(rows("q\tshop\nsocks\t7\n", "day", "shop")).isOne();
  }
}
