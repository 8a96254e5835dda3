package dev.permacode.spark;

import dev.permacode.client.Mark;
import dev.permacode.core.PermacodeException;
import dev.permacode.spark.plan.InspectedFiles;
import dev.permacode.spark.plan.Provenance;
import dev.permacode.spark.plan.Provenance.OfTable;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What is known of whose codes a column holds. They are <i>verified</i> if there are no {@link
 * #doubts}.
 *
 * @param marks each with what has it. Codes of these are among the cells, or may be.
 * @param caveats why other codes may be among them too. Each can follow "since".
 * @param copies caveats that the values beside the codes can settle: marks that are copies
 * @param files those that it is from. It holds only while they stay as they are.
 */
record Evidence(
    Map<Mark, String> marks, List<String> caveats, List<String> copies, List<InspectedFiles> files)
    implements Serializable {
  Evidence() {
    this(new LinkedHashMap<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
  }

  /** Of the lookups, the tables and the breaks alone, so that it runs no job. */
  static Evidence inPlan(Provenance cells) {
    Evidence all = new Evidence();
    cells.lookups().stream()
        .flatMap(Marks::in)
        .forEach(mark -> all.marks.put(mark, "a lookup at version " + mark.version()));
    cells.tables().stream()
        .filter(OfTable::isMarked)
        .forEach(it -> all.marks.put(it.mark(), "the table " + it.table()));
    cells.breaks().forEach(node -> all.caveats.add("they come through " + node));
    return all;
  }

  /** It runs a job for each scan. */
  static Evidence of(Provenance cells) {
    Evidence all = inPlan(cells);
    cells.scans().stream().distinct().map(Footers::read).forEach(all::add);
    return all;
  }

  /** One caveat is enough, of what may be a million files. */
  void add(Evidence other) {
    other.marks.forEach(marks::putIfAbsent);
    files.addAll(other.files);
    if (caveats.isEmpty()) {
      caveats.addAll(other.caveats);
    }
    if (copies.isEmpty()) {
      copies.addAll(other.copies);
    }
  }

  /** A new list of the caveats and the copies. */
  List<String> doubts() {
    List<String> all = new ArrayList<>(caveats);
    all.addAll(copies);
    return all;
  }

  /** Refuses codes that are known not to be a version's. Marks too far apart become a caveat. */
  void checkMixesWith(Mark version, String dictionary) {
    Map<Mark, String> all = new LinkedHashMap<>(marks);
    all.put(version, "version %d of '%s'".formatted(version.version(), dictionary));
    checkMixes(all, "Use the dictionary that made them");
  }

  /** The same among these codes alone. */
  void checkMixes() {
    checkMixes(marks, "Aggregate each dictionary's in a subquery of its own");
  }

  private void checkMixes(Map<Mark, String> all, String advice) {
    try {
      Mark.mergeAll(all, gap -> caveats.add("their marks are too far apart to compare"));
    } catch (PermacodeException doNotMix) {
      throw PermacodeException.invalid(
          doNotMix.getMessage()
              + " "
              + advice
              + ", or leave their files out with a filter on a"
              + " partition's column.");
    }
  }

  /** Adds the marks that columns show on the way. Spark chose them, so they prove nothing. */
  void addShown(Provenance cells) {
    cells
        .columns()
        .forEach(
            column ->
                Marks.in(column.metadata())
                    .forEach(mark -> marks.putIfAbsent(mark, "column '" + column.name() + "'")));
  }
}
