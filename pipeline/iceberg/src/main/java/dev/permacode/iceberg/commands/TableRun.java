package dev.permacode.iceberg.commands;

import dev.permacode.iceberg.catalog.Catalogs;
import dev.permacode.iceberg.catalog.TableName;
import dev.permacode.iceberg.mirror.Mirror;
import dev.permacode.iceberg.mirror.SourceSnapshot;
import dev.permacode.iceberg.mirror.View;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.pipeline.support.StepListener;
import dev.permacode.pipeline.tasks.Pipeline;
import dev.permacode.pipeline.worker.Workers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * What a command has for making one table match its source.
 *
 * @param workers null if this process is to move the rows
 * @param assumeSame whether to trust codes that another program has put in a table of ours
 * @param allowsMisses whether the target may keep nulls for values that have no code
 */
public record TableRun(
    Catalogs catalogs,
    TableName target,
    Since since,
    Mirror.Options options,
    boolean assumeSame,
    boolean allowsMisses,
    Pipeline pipeline,
    Path spillFolder,
    StepListener progress,
    @Nullable Workers workers) {

  /**
   * What a run did to its target, or in a dry run would do.
   *
   * @param filesOfOthers those of the removed files that another program wrote
   * @param partitionsKept how many were found to have files that are not from today's source
   * @param source null for a table that is made from a dictionary alone
   */
  public record Report(
      String table,
      boolean changed,
      int filesMade,
      int filesRemoved,
      int filesOfOthers,
      int partitionsKept,
      List<String> warnings,
      @Nullable SourceSnapshot source) {}

  <U extends View.Unit> Report mirror(Mirror.Views<U> views) {
    AtomicReference<Map<String, String>> summary = new AtomicReference<>(Map.of());
    Mirror.Views<U> noted =
        held -> {
          progress.show("Comparing the tables");
          View<U> view = views.apply(held);
          summary.set(view.summary());
          return view;
        };
    Mirror.Result result = new Mirror<>(catalogs.of(target), target, noted, options).run();
    return reportOf(result, summary.get());
  }

  Report reportOf(Mirror.Result result, Map<String, String> summary) {
    return new Report(
        target.toString(),
        result.changed(),
        result.filesMade(),
        result.filesRemoved(),
        result.filesOfOthers(),
        result.partitionsKept(),
        result.warnings(),
        SourceSnapshot.in(summary).orElse(null));
  }

  <U extends View.Unit> Mirror.Preview<U> preview(Mirror.Views<U> views) {
    return new Mirror<>(catalogs.of(target), target, views, options).preview();
  }

  /** For a view, which can throw neither. */
  static <R> R unchecked(Parallel.Pending<R> work) {
    return work.getUnchecked();
  }
}
