package dev.permacode.spark;

import dev.permacode.core.DictionaryTag;
import dev.permacode.core.PermacodeException;
import dev.permacode.spark.plan.MergedSets;
import dev.permacode.spark.plan.Planner;
import dev.permacode.spark.plan.Provenance;
import dev.permacode.spark.plan.Provenance.FileKind;
import dev.permacode.spark.plan.Provenance.OfTable;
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
    List<OfTable> tables = call.sets().tables();
    if (call.isSparksOwn() && (isMarked || !tables.isEmpty())) {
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
    boolean hasLostFiles = tables.stream().anyMatch(it -> it.files().contains(FileKind.LOST));
    if ((isMarked || hasLostFiles) && !Target.assumesSame(SparkSession.active())) {
      ofScans.forEach(files -> refuseIfAny(files.doubts()));
      refuseIfAny(
          tables.stream()
              .filter(it -> !it.isCovered())
              .map(
                  it ->
                      "the mark of the table %s does not cover all of its files"
                          .formatted(it.table()))
              .toList());
    }
    return all.marks().keySet().stream()
        .mapToLong(mark -> DictionaryTag.of(mark.dictionary()))
        .findFirst()
        .orElse(DictionaryTag.NONE);
  }

  /**
   * Behind a checkpoint, a column's metadata may still refuse codes. A table's mark of no code may
   * not, since the table keeps it when it is overwritten. The mark of a table of the command's may,
   * even once another program has compacted all of its files.
   */
  private static void addCopiedMarks(Provenance sets, Evidence all) {
    Evidence shown = new Evidence();
    shown.addShown(sets);
    sets.tables().forEach(it -> shown.marks().putIfAbsent(it.mark(), "the table " + it.table()));
    shown.marks().keySet().removeIf(mark -> mark.vouchesUpTo() == 0);
    all.add(shown);
  }

  private static void refuseIfAny(List<String> doubts) {
    if (!doubts.isEmpty()) {
      throw PermacodeException.invalid(
          ("These sets may be of several dictionaries or histories, since %s. If you know that they"
                  + " are of one, set spark.permacode.assumeSame.")
              .formatted(doubts.get(0)));
    }
  }
}
