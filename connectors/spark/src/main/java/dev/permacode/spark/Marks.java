package dev.permacode.spark;

import dev.permacode.client.Mark;
import dev.permacode.core.MarkKeys;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.spark.plan.Provenance;
import dev.permacode.spark.plan.Scan;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
    for (Scan scan : provenance.scans()) {
      for (Footers.Finding found : Footers.marks(scan, Scan::chosenFiles)) {
        marks.putIfAbsent(found.mark(), found.file());
        if (mustVouch) {
          Codes highest = new Codes(new long[] {found.highestCode()});
          found.mark().checkVouchesFor(highest, found.file(), TO_VOUCH);
        }
      }
    }
    return marks;
  }

  /** With a mark that vouches for no more than the codes' own marks did, if they have any. */
  static Metadata toWrite(Metadata chosen, Provenance codes, boolean isForTable) {
    boolean areKnownAsCodes =
        codes.columns().stream().anyMatch(column -> in(column.metadata()).findAny().isPresent());
    if (!(isForTable ? areKnownAsCodes : chosen.contains(Mark.KEY))) {
      return chosen;
    }
    List<Mark> marks = new ArrayList<>(codes.origins().stream().flatMap(Marks::in).toList());
    long maxSize = Long.MAX_VALUE;
    for (Scan scan : codes.scans()) {
      List<Footers.Finding> findings = Footers.marks(scan, Scan::possibleFiles);
      if (findings.isEmpty()) {
        in(scan.column().metadata()).forEach(marks::add);
      }
      for (Footers.Finding found : findings) {
        marks.add(found.mark());
        if (found.isBeyondItsMark()) {
          maxSize = Math.min(maxSize, found.mark().size());
        }
      }
    }
    if (marks.isEmpty()) {
      return chosen;
    }
    return new MetadataBuilder()
        .withMetadata(chosen)
        .remove(MarkKeys.OF_FIRST_RELEASE)
        .putString(Mark.KEY, sharedBy(marks, maxSize).toString())
        .build();
  }

  /**
   * The latest mark, of this size at most, under which a code means what it does under all. Readers
   * refuse the codes beyond it. If there is none it has the size 1, since 0 stands for any.
   */
  private static Mark sharedBy(List<Mark> marks, long maxSize) {
    Optional<Mark> merged = merged(marks);
    List<Mark> common =
        marks.stream()
            .filter(mark -> mark.size() > 0 && mark.size() <= maxSize)
            .filter(mark -> merged.isPresent() || marks.stream().allMatch(mark::mixesWith))
            .toList();
    return merged
        .filter(whole -> maxSize == Long.MAX_VALUE)
        .or(() -> Mark.latest(common))
        .orElse(new Mark(marks.get(0).dictionary(), 0, 1, ""));
  }

  private static Optional<Mark> merged(List<Mark> marks) {
    Map<Mark, String> holders = new LinkedHashMap<>();
    marks.forEach(mark -> holders.put(mark, ""));
    try {
      return Optional.of(mergeAll(holders));
    } catch (PermacodeException doNotMix) {
      return Optional.empty();
    }
  }

  /** Fails unless they are all known to mix. */
  static Mark mergeAll(Map<Mark, String> holders) {
    return Mark.mergeAll(
        holders,
        gap -> {
          throw PermacodeException.invalid(gap);
        });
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
