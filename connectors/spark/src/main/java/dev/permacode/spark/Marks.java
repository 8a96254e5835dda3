package dev.permacode.spark;

import dev.permacode.client.Mark;
import dev.permacode.core.MarkKeys;
import dev.permacode.spark.plan.Provenance;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.types.Metadata;
import org.apache.spark.sql.types.MetadataBuilder;

/** A column of codes has their {@link Mark} as its metadata, which Spark keeps in Parquet files. */
final class Marks {
  private Marks() {}

  static Metadata asMetadata(Mark mark) {
    return new MetadataBuilder().putString(Mark.KEY, mark.toString()).build();
  }

  /** Every mark that the cells have had, with a column or a file that has it. */
  static Map<Mark, String> along(Provenance provenance) {
    Map<Mark, String> marks = new LinkedHashMap<>();
    for (Attribute column : provenance.columns()) {
      Metadata metadata = column.metadata();
      MarkKeys.findAll(
              column.name(),
              key -> Stream.empty(),
              key -> Stream.of(key).filter(metadata::contains).map(metadata::getString))
          .stream()
          .map(Mark::parse)
          .forEach(mark -> marks.putIfAbsent(mark, "column '" + column.name() + "'"));
    }
    for (Provenance.Scan scan : provenance.scans()) {
      Footers.marks(scan).forEach(marks::putIfAbsent);
    }
    return marks;
  }
}
