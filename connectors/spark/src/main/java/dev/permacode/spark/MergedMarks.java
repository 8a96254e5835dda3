package dev.permacode.spark;

import dev.permacode.core.DictionaryTag;
import dev.permacode.core.PermacodeException;
import dev.permacode.spark.plan.MergedSets;
import dev.permacode.spark.plan.Planner;
import dev.permacode.spark.plan.Provenance;
import dev.permacode.spark.plan.Provenance.Scan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.SparkSession;

/**
 * Refuses a query that may count wrongly, by its sets' marks. It passes if none has one, and then
 * only the cells' own tags are checked, as they are merged.
 */
final class MergedMarks implements MergedSets.Check {
  private final Map<Scan, Evidence> read = new HashMap<>();

  private MergedMarks() {}

  static void join(SparkSession spark) {
    Planner.join(spark, new MergedSets(MergedMarks::new));
  }

  @Override
  public long dictionaryOf(MergedSets.Call call) {
    Evidence all = Evidence.inPlan(call.sets());
    List<Evidence> ofScans =
        call.sets().scans().stream()
            .map(scan -> read.computeIfAbsent(scan, Footers::readMarks))
            .toList();
    ofScans.forEach(all::add);
    boolean isMarked = !all.marks().isEmpty();
    if (call.isSparksOwn() && isMarked) {
      throw PermacodeException.invalid(
          "Spark's own bitmap functions would miscount these bitmaps, which are in Roaring. Use"
              + " permacode_count, permacode_union_agg or permacode_intersect_agg.");
    }
    if (!call.sets().breaks().isEmpty()) {
      addCopiedMarks(call.sets(), all);
    }
    if (all.marks().size() > 1) {
      all.checkMixes();
    }
    if (isMarked && !Target.assumesSame(SparkSession.active())) {
      ofScans.forEach(MergedMarks::requireMarks);
    }
    return all.marks().keySet().stream()
        .mapToLong(mark -> DictionaryTag.of(mark.dictionary()))
        .findFirst()
        .orElse(DictionaryTag.NONE);
  }

  /**
   * Behind a checkpoint, a column's metadata may still refuse codes. A table's mark of no code may
   * not, since the table keeps it when it is overwritten.
   */
  private static void addCopiedMarks(Provenance sets, Evidence all) {
    Evidence shown = new Evidence();
    shown.addShown(sets);
    shown.marks().keySet().removeIf(mark -> mark.vouchesUpTo() == 0);
    all.add(shown);
  }

  private static void requireMarks(Evidence files) {
    if (!files.doubts().isEmpty()) {
      throw PermacodeException.invalid(
          ("These sets may be of several dictionaries or histories, since %s. If you know that they"
                  + " are of one, set spark.permacode.assumeSame.")
              .formatted(files.doubts().get(0)));
    }
  }
}
