package dev.permacode.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.consensus.Archive;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Budget;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.Spool;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Layout;
import dev.permacode.records.Command;
import dev.permacode.records.StoredPosition;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SealedReadsTest {
  private record WatchedArchive(Catalog catalog, Map<Long, List<byte[]>> files) implements Archive {
    @Override
    public int smallestFileBytes() {
      return 1;
    }

    @Override
    public void write(long id, List<byte[]> parts) {
      files.put(id, parts);
    }

    @Override
    public List<byte[]> read(long id, int first, int count) {
      assertThat(Thread.holdsLock(catalog)).as("a read under the monitor").isFalse();
      return files.get(id).subList(first, first + count);
    }
  }

  @Test
  void noReaderOfASealedVersionHoldsTheCatalogWhileItWaitsForTheDisk(@TempDir Path folder) {
    try (Catalog catalog =
        new Catalog(() -> new Spool(new SystemScheduler(), new LocalDisk(folder), new Budget(0)))) {
      catalog.attach(new WatchedArchive(catalog, new HashMap<>()));
      DictionarySpec spec = new DictionarySpec(1, "d", 7, 1, 1, 64, 1);
      catalog.apply(Catalog.encode(new Command.Admit(-1, new Address("node", 1), "")));
      catalog.apply(Catalog.encode(new Command.Create(new Layout(spec, 1, new int[1], List.of()))));
      for (long after = 1; after <= 5; after++) {
        catalog.apply(
            Catalog.encode(new Command.Resume(1, after, 3, false, StoredPosition.UNKNOWN)));
      }
      assertThat(catalog.seal()).hasSize(4);

      assertThat(catalog.version(1, 2).size()).isEqualTo(2);
      assertThat(catalog.head(1, 3).size()).isEqualTo(3);
      assertThat(
              new Facts(catalog).locate(new CatalogRequest.Locate(1, new long[] {1, 4})).versions())
          .extracting(it -> it.firstCode())
          .containsExactly(1L, 4L);
    }
  }
}
