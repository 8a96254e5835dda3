package dev.permacode.spark;

import dev.permacode.client.Mark;
import dev.permacode.core.MarkKeys;
import dev.permacode.core.strings.Codes;
import dev.permacode.spark.plan.Provenance;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.types.Metadata;
import org.apache.spark.sql.types.MetadataBuilder;

/** A column of codes has their {@link Mark} as its metadata, which Spark keeps in Parquet files. */
final class Marks {
  private static final String TO_VOUCH =
      "If their values are beside them, encode those again. If you know that they are the same, set"
          + " spark.permacode.assumeSame to true.";

  private Marks() {}

  static Metadata asMetadata(Mark mark) {
    return new MetadataBuilder().putString(Mark.KEY, mark.toString()).build();
  }

  /**
   * Every mark that the cells have had, with a column or a file that has it.
   *
   * @param mustVouch whether to refuse a file that has codes beyond the size of its mark
   */
  static Map<Mark, String> along(Provenance provenance, boolean mustVouch) {
    Map<Mark, String> marks = new LinkedHashMap<>();
    for (Attribute column : provenance.columns()) {
      in(column.metadata())
          .forEach(mark -> marks.putIfAbsent(mark, "column '" + column.name() + "'"));
    }
    for (Provenance.Scan scan : provenance.scans()) {
      for (Footers.Finding found : Footers.marks(scan)) {
        marks.putIfAbsent(found.mark(), found.file());
        if (mustVouch) {
          Codes highest = new Codes(new long[] {found.highestCode()});
          found.mark().checkVouchesFor(highest, found.file(), TO_VOUCH);
        }
      }
    }
    return marks;
  }

  /** With the mark of the codes themselves, if they have come with marks that all mix. */
  static Metadata toWrite(Metadata chosen, Provenance codes, boolean isForTable) {
    if (!isForTable && !chosen.contains(Mark.KEY)) {
      return chosen;
    }
    List<Mark> marks = codes.origins().stream().flatMap(Marks::in).toList();
    return Mark.latest(marks)
        .filter(latest -> marks.stream().allMatch(latest::mixesWith))
        .map(
            latest ->
                new MetadataBuilder()
                    .withMetadata(chosen)
                    .remove(MarkKeys.OF_FIRST_RELEASE)
                    .putString(Mark.KEY, latest.toString())
                    .build())
        .orElse(chosen);
  }

  private static Stream<Mark> in(Metadata metadata) {
    return MarkKeys.findAll(
            "",
            key -> Stream.empty(),
            key -> Stream.of(key).filter(metadata::contains).map(metadata::getString))
        .stream()
        .map(Mark::parse);
  }
}
