package dev.permacode.spark;

import dev.permacode.core.PermacodeException;
import dev.permacode.spark.Footers.Finding;
import dev.permacode.spark.plan.Checkpoint;
import dev.permacode.spark.plan.Provenance;
import dev.permacode.spark.plan.Results;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.ExprId;
import org.apache.spark.sql.types.Metadata;

/**
 * The marks behind a checkpoint. Spark drops the plan there, and keeps the metadata of a union's
 * first part or of a folder's first file. It plans the frame just before it makes the checkpoint's
 * RDD, so the marks are noted then, and found again by the order of RDDs' ids.
 */
final class Checkpoints {
  /** It lasts as long as a frame has the column. */
  private record Note(
      WeakReference<ExprId> column,
      String name,
      Metadata metadata,
      int nextRdd,
      List<Finding> marks) {
    boolean isOf(Attribute other) {
      return other.exprId().equals(column.get());
    }

    /** A self-join gives one side's columns new ids. */
    boolean mayBeOf(Attribute other) {
      return isOf(other) || (other.name().equals(name) && other.metadata().equals(metadata));
    }
  }

  private static final Set<String> CALLS = Set.of("checkpoint", "localCheckpoint");

  /** A stream's column gets one for each batch. */
  private static final int MOST_FOR_A_COLUMN = 256;

  /** Oldest first. */
  private static final List<Note> NOTES = new ArrayList<>();

  private Checkpoints() {}

  /** For a marked column of a frame that is being planned. Other queries are worth no job. */
  static void note(Attribute column, Provenance cells, boolean isOfAStream) {
    List<Finding> marks;
    try {
      marks = Marks.behind(cells, !cells.scans().isEmpty() && (isOfAStream || isBeingMade()));
    } catch (PermacodeException damagedMark) {
      // That is for those who use the codes to refuse, and not for any query.
      return;
    }
    if (isOfAStream && Results.areStreamedToFiles()) {
      Marks.checkForSink(column, marks);
    }
    synchronized (NOTES) {
      NOTES.removeIf(note -> note.column.get() == null);
      boolean isKnown =
          last(column, Integer.MAX_VALUE)
              .filter(note -> note.isOf(column) && note.marks.equals(marks))
              .isPresent();
      if (!isKnown) {
        int nextRdd = SparkContext.getOrCreate().newRddId();
        WeakReference<ExprId> id = new WeakReference<>(column.exprId());
        NOTES.add(new Note(id, column.name(), column.metadata(), nextRdd, marks));
      }
      List<Note> own = NOTES.stream().filter(note -> note.isOf(column)).toList();
      if (own.size() > MOST_FOR_A_COLUMN) {
        NOTES.remove(own.get(0));
      }
    }
  }

  private static boolean isBeingMade() {
    return StackWalker.getInstance()
        .walk(
            calls ->
                calls.anyMatch(
                    call ->
                        CALLS.contains(call.getMethodName())
                            && call.getClassName().startsWith("org.apache.spark.sql.")));
  }

  /** None, if the checkpoint was planned before a dictionary was opened. */
  static List<Finding> marks(Checkpoint checkpoint) {
    synchronized (NOTES) {
      return last(checkpoint.column(), checkpoint.rdd()).map(Note::marks).orElse(List.of());
    }
  }

  private static Optional<Note> last(Attribute column, int beforeRdd) {
    List<Note> earlier =
        NOTES.stream().filter(note -> note.nextRdd < beforeRdd && note.mayBeOf(column)).toList();
    return earlier.stream()
        .filter(note -> note.isOf(column))
        .reduce((first, second) -> second)
        .or(() -> earlier.stream().reduce((first, second) -> second));
  }
}
