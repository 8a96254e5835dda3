package dev.permacode.spark.plan;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.types.DataType;

/**
 * Refuses rows from files that are no longer those that were inspected. No task ends before each
 * file that it may have rows of was checked, after they were read.
 *
 * @param paths as {@link FilesRead#by} gives them
 */
record Watched(Addition addition, List<InspectedFiles> files, Broadcast<String[][]> paths)
    implements Addition {
  /** For an executor's one copy of some paths, the attempts at stages that have checked them. */
  private static final Map<Object, Set<List<Integer>>> CHECKED = new WeakHashMap<>();

  static Addition over(RDD<?> rows, Addition addition, List<InspectedFiles> files) {
    return files.isEmpty()
        ? addition
        : new Watched(
            addition,
            files,
            JavaSparkContext.fromSparkContext(rows.context()).broadcast(FilesRead.by(rows)));
  }

  @Override
  public DataType type() {
    return addition.type();
  }

  @Override
  public Worker start(int partition) {
    checkEarlierStages();
    Worker worker = addition.start(partition);
    String[] own = paths.value()[partition];
    return new Worker() {
      private final Set<SourceFile> told = new HashSet<>();
      private int windows;

      @Override
      public Cells advance(Window window) {
        Cells cells = worker.advance(window);
        // Rows may be acted on before the task ends, so it checks as early as is cheap.
        if (++windows == 1) {
          check(own);
        }
        for (Batch batch : window.batches()) {
          if (told.add(batch.file()) && windows > 1) {
            batch.file().unescapedPath().ifPresent(path -> check(path));
          }
        }
        return cells;
      }

      @Override
      public void finish(Window window) {
        if (windows > 1) {
          check(own);
        }
        worker.finish(window);
      }
    };
  }

  private void check(String... some) {
    files.forEach(scan -> scan.checkFooters(some));
  }

  /** Those have ended, and one that must run again begins a new attempt at this one. */
  private void checkEarlierStages() {
    String[] earlier = paths.value()[paths.value().length - 1];
    List<Integer> attempt =
        List.of(TaskContext.get().stageId(), TaskContext.get().stageAttemptNumber());
    Set<List<Integer>> checked;
    synchronized (CHECKED) {
      checked = CHECKED.computeIfAbsent(earlier, absent -> new HashSet<>());
    }
    synchronized (checked) {
      if (!checked.contains(attempt)) {
        check(earlier);
        checked.add(attempt);
      }
    }
  }
}
