package dev.permacode.spark;

import dev.permacode.client.Mark;
import dev.permacode.core.MarkKeys;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.spark.Footers.Finding;
import dev.permacode.spark.plan.Provenance;
import dev.permacode.spark.plan.Scan;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.Metadata;
import org.apache.spark.sql.types.MetadataBuilder;

/** A column of codes has their {@link Mark} as its metadata, which Spark keeps in Parquet files. */
final class Marks {
  private static final String TO_VOUCH =
      "If their values are beside them, encode those again. If you know that they are the same, set"
          + " spark.permacode.assumeSame to true.";

  /** The latest whole mark of each dictionary that has been opened, by its identity. */
  private static final Map<String, Supplier<Mark>> OPENED = new ConcurrentHashMap<>();

  private Marks() {}

  static void remember(String dictionary, Supplier<Mark> latest) {
    OPENED.put(dictionary, latest);
  }

  static boolean isAnyOpened() {
    return !OPENED.isEmpty();
  }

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
    Stream.concat(
            provenance.scans().stream().filter(Scan::mayHoldCodes).flatMap(Marks::inChosenFiles),
            provenance.checkpoints().stream()
                .flatMap(each -> Checkpoints.behind(each).read().marks().stream()))
        .forEach(
            found -> {
              marks.putIfAbsent(found.mark(), found.file());
              if (mustVouch) {
                checkVouches(found);
              }
            });
    return marks;
  }

  private static void checkVouches(Finding found) {
    if (found.isUnseen()) {
      throw PermacodeException.invalid(
          ("The codes in %s come from a checkpoint that was made before a dictionary was opened, so"
                  + " its mark may be that of only some of them. Open the dictionary first, or start"
                  + " Spark with spark.sql.extensions=%s. If you know that they are of one history,"
                  + " set spark.permacode.assumeSame to true.")
              .formatted(found.file(), Extension.class.getName()));
    }
    Codes highest = new Codes(new long[] {found.highestCode()});
    found.mark().checkVouchesFor(highest, found.file(), TO_VOUCH);
  }

  private static Stream<Finding> inChosenFiles(Scan scan) {
    return scan.chosenFiles().stream()
        .flatMap(files -> Footers.marks(scan.column().name(), files).stream());
  }

  static boolean isOn(Attribute column) {
    return isIn(column.metadata());
  }

  private static boolean isIn(Metadata metadata) {
    return metadata.contains(Mark.KEY) || metadata.contains(MarkKeys.OF_FIRST_RELEASE);
  }

  /** Spark's sink for files writes the mark that its stream began with, and asks no rule. */
  static void checkForSink(Attribute column, List<Finding> batch) {
    Map<Mark, String> holders = new LinkedHashMap<>();
    in(column.metadata()).forEach(mark -> holders.put(mark, "the stream's schema"));
    batch.forEach(found -> holders.putIfAbsent(found.mark(), found.file()));
    if (!isAssumedSame()) {
      batch.forEach(Marks::checkVouches);
    }
    try {
      Mark.mergeAll(holders, tooFarToTell -> {});
    } catch (PermacodeException doNotMix) {
      throw PermacodeException.invalid(
          doNotMix.getMessage()
              + " The stream would write them all under its schema's mark. Write it in foreachBatch.");
    }
  }

  private static boolean isAssumedSame() {
    return Target.isOn(SparkSession.active(), "assumeSame");
  }

  /** With a mark that vouches for no more than the codes' own marks did, if they have any. */
  static Metadata toWrite(Metadata chosen, Provenance codes) {
    if (!looksLikeCodes(codes)) {
      return chosen;
    }
    List<Finding> findings = Backing.of(codes).read().marks();
    findings.stream()
        .filter(found -> found.isUnseen() && !isAssumedSame())
        .forEach(Marks::checkVouches);
    List<Mark> marks = findings.stream().map(Finding::mark).toList();
    long maxSize =
        findings.stream()
            .filter(Finding::isBeyondItsMark)
            .mapToLong(found -> found.mark().vouchesUpTo())
            .min()
            .orElse(Long.MAX_VALUE);
    if (marks.isEmpty()) {
      return chosen;
    }
    // Readers hold an array to no size but 0.
    boolean isArray = codes.columns().get(0).dataType() instanceof ArrayType;
    return new MetadataBuilder()
        .withMetadata(chosen)
        .remove(MarkKeys.OF_FIRST_RELEASE)
        .putString(Mark.KEY, sharedBy(marks, maxSize, isArray).toString())
        .build();
  }

  /** Other columns are worth no job. A declared schema has no mark, so the name counts too. */
  static boolean looksLikeCodes(Provenance cells) {
    return cells.columns().stream()
            .anyMatch(each -> isOn(each) || each.name().toLowerCase(Locale.ROOT).endsWith("_code"))
        || cells.origins().stream().anyMatch(Marks::isIn)
        || cells.checkpoints().stream().map(Checkpoints::behind).anyMatch(Backing::showsAMark);
  }

  /**
   * The latest mark, of this size at most, under which a code means what it does under all. Readers
   * refuse the codes beyond it.
   */
  private static Mark sharedBy(List<Mark> marks, long maxSize, boolean allOrNone) {
    Optional<Mark> merged = merged(marks);
    List<Mark> common =
        marks.stream()
            .filter(mark -> mark.vouchesUpTo() <= Math.min(maxSize, MarkKeys.UNKNOWN_SIZE - 1))
            .filter(mark -> merged.isPresent() || marks.stream().allMatch(mark::mixesWith))
            .toList();
    return merged
        .filter(whole -> maxSize == Long.MAX_VALUE)
        .or(() -> allOrNone ? Optional.empty() : Mark.latest(common))
        .orElse(Mark.ofNoCode(marks.get(0).dictionary()));
  }

  /** Abridged marks that are too far apart to compare are joined by their dictionary's own. */
  private static Optional<Mark> merged(List<Mark> marks) {
    Map<Mark, String> holders = new LinkedHashMap<>();
    marks.forEach(mark -> holders.put(mark, ""));
    List<String> gaps = new ArrayList<>();
    Mark latest;
    try {
      latest = Mark.mergeAll(holders, gaps::add);
    } catch (PermacodeException doNotMix) {
      return Optional.empty();
    }
    return gaps.isEmpty()
        ? Optional.of(latest)
        : Optional.ofNullable(OPENED.get(latest.dictionary()))
            .map(Supplier::get)
            .filter(whole -> marks.stream().allMatch(whole::mixesWith))
            .map(whole -> latest);
  }

  /** Fails unless they are all known to mix. */
  static Mark mergeAll(Map<Mark, String> holders) {
    return Mark.mergeAll(
        holders,
        gap -> {
          throw PermacodeException.invalid(gap);
        });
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
