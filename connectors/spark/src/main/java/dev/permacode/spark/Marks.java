package dev.permacode.spark;

import dev.permacode.client.Mark;
import dev.permacode.core.MarkKeys;
import java.util.stream.Stream;
import org.apache.spark.sql.types.Metadata;
import org.apache.spark.sql.types.MetadataBuilder;

/** A column of codes has their {@link Mark} as its metadata, which Spark keeps in Parquet files. */
final class Marks {
  private Marks() {}

  static Metadata asMetadata(Mark mark) {
    return replacedIn(Metadata.empty(), mark);
  }

  static Metadata replacedIn(Metadata metadata, Mark mark) {
    return new MetadataBuilder()
        .withMetadata(metadata)
        .remove(MarkKeys.OF_FIRST_RELEASE)
        .putString(Mark.KEY, mark.toString())
        .build();
  }

  static boolean isIn(Metadata metadata) {
    return metadata.contains(Mark.KEY) || metadata.contains(MarkKeys.OF_FIRST_RELEASE);
  }

  static Stream<Mark> in(Metadata metadata) {
    return MarkKeys.findAll(
            "",
            key -> Stream.empty(),
            key -> Stream.of(key).filter(metadata::contains).map(metadata::getString))
        .stream()
        .map(Mark::parse);
  }
}
