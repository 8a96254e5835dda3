package dev.permacode.spark;

import dev.permacode.client.Mark;
import dev.permacode.core.PermacodeException;
import dev.permacode.spark.plan.Planner;
import dev.permacode.spark.plan.Provenance;
import dev.permacode.spark.plan.WrittenColumns;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.types.BinaryType;
import org.apache.spark.sql.types.IntegralType;
import org.apache.spark.sql.types.Metadata;
import org.slf4j.LoggerFactory;

/** A write gives verified codes their merged mark, and others one that vouches for no code. */
final class WrittenMarks implements WrittenColumns.Correction {
  /** The latest whole mark of each dictionary that has been opened, by its identity. */
  private static final Map<String, Supplier<Mark>> OPENED = new ConcurrentHashMap<>();

  private WrittenMarks() {}

  static void remember(String dictionary, Supplier<Mark> latest) {
    OPENED.put(dictionary, latest);
  }

  static void join(SparkSession spark) {
    Planner.join(spark, new WrittenColumns(new WrittenMarks()));
  }

  @Override
  public Metadata inTable(Attribute column) {
    return Marks.in(column.metadata())
        .findFirst()
        .map(shown -> Marks.replacedIn(column.metadata(), Mark.ofNoCode(shown.dictionary())))
        .orElse(column.metadata());
  }

  @Override
  public Metadata inFiles(Attribute column, Supplier<Provenance> traced) {
    if (column.dataType() instanceof BinaryType) {
      return markOfSets(traced.get())
          .map(mark -> Marks.replacedIn(column.metadata(), mark))
          .orElseGet(() -> inTable(column));
    } else if (!(column.dataType() instanceof IntegralType)) {
      return inTable(column);
    }
    Provenance cells = traced.get();
    if (!looksLikeCodes(cells)) {
      return column.metadata();
    }
    Evidence evidence = Evidence.of(cells);
    if (!evidence.doubts().isEmpty() || evidence.marks().isEmpty()) {
      evidence.addShown(cells);
    }
    if (evidence.marks().isEmpty()) {
      return column.metadata();
    }
    List<String> caveats = evidence.doubts();
    if (Target.assumesSame(SparkSession.active())) {
      caveats.clear();
    }
    Optional<Mark> merged = merged(evidence.marks(), caveats);
    if (caveats.isEmpty()) {
      return Marks.replacedIn(column.metadata(), merged.orElseThrow());
    }
    LoggerFactory.getLogger(WrittenMarks.class)
        .warn(
            "Readers will refuse the codes in column '{}', since {}. If you know whose they are, write snapshot.vouch(frame, column).",
            column.name(),
            caveats.get(0));
    String dictionary = evidence.marks().keySet().iterator().next().dictionary();
    return Marks.replacedIn(column.metadata(), Mark.ofNoCode(dictionary));
  }

  /** Nothing, unless all of their members are verified. */
  private static Optional<Mark> markOfSets(Provenance sets) {
    boolean looksLikeSets =
        looksLikeCodes(sets)
            || sets.columns().stream().anyMatch(it -> it.name().equalsIgnoreCase("bitmap"));
    boolean assumesSame = Target.assumesSame(SparkSession.active());
    if (!looksLikeSets || !(assumesSame || sets.breaks().isEmpty())) {
      return Optional.empty();
    }
    Evidence evidence = Evidence.of(sets);
    List<String> caveats = new ArrayList<>(assumesSame ? List.of() : evidence.doubts());
    return evidence.marks().isEmpty()
        ? Optional.empty()
        : merged(evidence.marks(), caveats).filter(mark -> caveats.isEmpty());
  }

  /** Other columns are worth no job. A declared schema has no mark, so the name counts too. */
  private static boolean looksLikeCodes(Provenance cells) {
    return !cells.lookups().isEmpty()
        || !cells.tables().isEmpty()
        || cells.columns().stream()
            .anyMatch(
                each ->
                    Marks.isIn(each.metadata())
                        || each.name().toLowerCase(Locale.ROOT).endsWith("_code"));
  }

  /** Abridged marks that are too far apart to compare are joined by their dictionary's own. */
  private static Optional<Mark> merged(Map<Mark, String> marks, List<String> caveats) {
    List<String> gaps = new ArrayList<>();
    try {
      Mark latest = Mark.mergeAll(marks, gaps::add);
      if (!gaps.isEmpty()
          && Optional.ofNullable(OPENED.get(latest.dictionary()))
              .map(Supplier::get)
              .filter(whole -> marks.keySet().stream().allMatch(whole::mixesWith))
              .isEmpty()) {
        caveats.add("their marks are too far apart to compare");
      }
      return Optional.of(latest);
    } catch (PermacodeException doNotMix) {
      caveats.add(0, "they are of several dictionaries or histories");
      return Optional.empty();
    }
  }
}
