package dev.permacode.spark;

import dev.permacode.core.PermacodeException;
import dev.permacode.spark.plan.MergedSets;
import dev.permacode.spark.plan.Planner;
import dev.permacode.spark.plan.Provenance.Scan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.SparkSession;

/** Refuses a query that may count wrongly, by its sets' marks. It passes if none has one. */
final class MergedMarks {
  private MergedMarks() {}

  static void join(SparkSession spark) {
    Planner.join(spark, new MergedSets(MergedMarks::check));
  }

  private static void check(List<MergedSets.Call> calls) {
    Map<Scan, Evidence> read = new HashMap<>();
    for (MergedSets.Call call : calls) {
      Evidence all = Evidence.inPlan(call.sets());
      call.sets().scans().forEach(scan -> all.add(read.computeIfAbsent(scan, Footers::readMarks)));
      if (call.isSparksOwn() && !all.marks().isEmpty()) {
        throw PermacodeException.invalid(
            "Spark's own bitmap functions would miscount these bitmaps, which are in Roaring. Use"
                + " permacode_count, permacode_union_agg or permacode_intersect_agg.");
      } else if (all.marks().size() > 1) {
        all.checkMixes();
      }
      if (!all.marks().isEmpty() && !Target.assumesSame(SparkSession.active())) {
        call.sets()
            .scans()
            .forEach(scan -> requireMarks(read.computeIfAbsent(scan, Footers::readMarks)));
      }
    }
  }

  private static void requireMarks(Evidence files) {
    if (!files.caveats().isEmpty()) {
      throw PermacodeException.invalid(
          ("These sets may be of several dictionaries or histories, since %s. If you know that they"
                  + " are of one, set spark.permacode.assumeSame.")
              .formatted(files.caveats().get(0)));
    }
  }
}
