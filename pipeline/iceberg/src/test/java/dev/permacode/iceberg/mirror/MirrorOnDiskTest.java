package dev.permacode.iceberg.mirror;

import static dev.permacode.iceberg.mirror.ModelLake.EVENTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Mark;
import dev.permacode.client.tables.TableMark;
import dev.permacode.core.PermacodeException;
import dev.permacode.iceberg.catalog.CatalogSettings;
import dev.permacode.iceberg.catalog.PinnedTable;
import dev.permacode.iceberg.catalog.TableCatalog;
import dev.permacode.iceberg.catalog.TableName;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs on threads of their own, through a catalog that is opened as a command would open it. */
class MirrorOnDiskTest {
  private static final TableName CODED = TableName.parse("iceberg://lake/ads.coded");
  private static final int FILES = 6;

  /** Writes no rows. A file is known by how many it is said to have. */
  private static final class CountsOnly extends FileForFileView {
    CountsOnly(PinnedTable source) {
      super(
          source,
          "load",
          List.of(new AddedColumn("code", Types.LongType.get(), ModelRow.USER)),
          false);
    }

    @Override
    public Bound bound() {
      return Bound.ALL;
    }

    @Override
    public TableMark mark() {
      return TableMark.of(Mark.ofNoCode("0123456789abcdef"));
    }

    @Override
    public Made make(List<UnitOrder<SourceFile>> orders) {
      return new Made(orders.stream().map(this::copy).toList(), mark());
    }

    private DataFile copy(UnitOrder<SourceFile> order) {
      return file(order.location(0, 1, mark().stamp()), order.unit().task().file().recordCount());
    }
  }

  private static DataFile file(String path, long rows) {
    return DataFiles.builder(PartitionSpec.unpartitioned())
        .withPath(path)
        .withFileSizeInBytes(1)
        .withRecordCount(rows)
        .build();
  }

  @Test
  void rivalsThatStartTogetherPublishEachFileOnce(@TempDir Path folder) throws Exception {
    CatalogSettings settings =
        CatalogSettings.of("lake", Map.of("uri", "sqlite:///c.db", "warehouse", "wh"), folder);
    try (TableCatalog catalog = TableCatalog.open(settings);
        ExecutorService threads = Executors.newCachedThreadPool()) {
      PinnedTable source = catalog.create(EVENTS, OtherPrograms.SCHEMA, Map.of()).orElseThrow();
      source.commit(
          source.draft(
              source.metadata(),
              table -> {
                var append = table.newAppend();
                for (int i = 1; i <= FILES; i++) {
                  append.appendFile(file(source.dataLocation(i + ".parquet"), i));
                }
                append.commit();
              }));

      Callable<Boolean> run = () -> succeeds(settings);
      int succeeded = 0;
      for (Future<Boolean> ended : threads.invokeAll(Collections.nCopies(3, run))) {
        succeeded += ended.get() ? 1 : 0;
      }

      assertThat(succeeded).isPositive();
      assertThat(catalog.load(CODED).files("main"))
          .map(task -> task.file().recordCount())
          .containsExactlyInAnyOrderElementsOf(LongStream.rangeClosed(1, FILES).boxed().toList());
      assertThat(catalog.load(CODED).metadata().refs()).containsOnlyKeys("main");
    }
  }

  /** A run may lose five races in a row, and must fail in no other way. */
  private static boolean succeeds(CatalogSettings settings) throws Exception {
    try (TableCatalog own = TableCatalog.open(settings)) {
      var options = new Mirror.Options(2, false, Set.of());
      new Mirror<>(own, CODED, held -> new CountsOnly(held.apply(own.load(EVENTS))), options).run();
      return true;
    } catch (PermacodeException e) {
      assertThat(e).hasMessageContaining("tries in a row");
      return false;
    }
  }
}
