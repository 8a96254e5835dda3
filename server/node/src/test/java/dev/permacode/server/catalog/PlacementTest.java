package dev.permacode.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.Budget;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.Spool;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Layout;
import dev.permacode.records.Command;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlacementTest {
  private static final DictionarySpec SPEC = new DictionarySpec(1, "ids", 0, 1, 1, 64, 1);

  @Test
  void aMoveThatWasCalledOffCannotBeFinishedByALateCommand(@TempDir Path folder) {
    try (Catalog catalog =
        new Catalog(() -> new Spool(new SystemScheduler(), new LocalDisk(folder), new Budget(0)))) {
      List<Layout.Move> move = List.of(new Layout.Move(0, 0, 1));
      catalog.apply(Catalog.encode(new Command.Create(new Layout(SPEC, 1, new int[] {0}, move))));
      byte[] late = place(catalog, 2, 1);
      catalog.apply(place(catalog, 1, 0));
      catalog.apply(late);
      assertThat(catalog.topology().layout(SPEC.id()).holders()).containsExactly(0);

      catalog.apply(place(catalog, 2, 1));
      assertThat(catalog.topology().layout(SPEC.id()).holders()).containsExactly(1);
    }
  }

  private static byte[] place(Catalog catalog, long epoch, int holder) {
    Layout layout = new Layout(SPEC, epoch, new int[] {holder}, List.of());
    return Catalog.encode(
        new Command.Place(catalog.topology().revision(), SPEC.emptyHead(), layout));
  }
}
