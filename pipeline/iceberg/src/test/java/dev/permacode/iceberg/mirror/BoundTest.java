package dev.permacode.iceberg.mirror;

import static dev.permacode.iceberg.mirror.ModelLake.EVENTS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Random;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

class BoundTest {
  private static List<String> select(List<FileScanTask> files, String time, boolean takesAstride) {
    Bound bound =
        new Bound(1, ChronoUnit.MICROS.between(Instant.EPOCH, Instant.parse(time)), takesAstride);
    return files.stream()
        .filter(task -> bound.holds(Span.of(task.spec(), task.partition(), 1)))
        .map(task -> task.file().location())
        .toList();
  }

  @Test
  void onlyADurationTakesInADayThatStartsEarlierAndNullIsEarlierThanAll() throws Exception {
    Schema schema = new Schema(Types.NestedField.optional(1, "ts", Types.TimestampType.withZone()));
    try (ModelLake lake = new ModelLake(false, new Random(1))) {
      PartitionSpec spec = PartitionSpec.builderFor(schema).day("ts").build();
      Table table = lake.catalog.createTable(EVENTS.identifier(), schema, spec);
      for (Integer day : new Integer[] {null, 1, 2, 3}) {
        PartitionData partition = new PartitionData(spec.partitionType());
        partition.set(0, day);
        var file = DataFiles.builder(spec).withPath(day + ".orc").withPartition(partition);
        table
            .newAppend()
            .appendFile(file.withRecordCount(1).withFileSizeInBytes(1).build())
            .commit();
      }
      List<FileScanTask> files = lake.pin(EVENTS).files("main");
      assertThat(select(files, "1970-01-03T00:00:00Z", false))
          .containsExactlyInAnyOrder("2.orc", "3.orc");
      assertThat(select(files, "1970-01-03T00:00:01Z", false)).containsExactly("3.orc");
      assertThat(select(files, "1970-01-03T23:59:59Z", true))
          .containsExactlyInAnyOrder("2.orc", "3.orc");
    }
  }
}
