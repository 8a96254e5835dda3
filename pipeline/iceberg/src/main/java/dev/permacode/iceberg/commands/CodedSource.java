package dev.permacode.iceberg.commands;

import dev.permacode.client.Mark;
import dev.permacode.iceberg.catalog.PinnedTable;
import dev.permacode.iceberg.mirror.MirroredTable;
import dev.permacode.iceberg.rows.TableColumn;
import dev.permacode.pipeline.columns.Origins;
import java.util.List;
import org.apache.iceberg.FileScanTask;

/** What must hold of a table whose codes a command reads. */
final class CodedSource {
  private CodedSource() {}

  /** Refuses a column that has no codes of ours. */
  static Mark markOf(TableColumn column) {
    return new MirroredTable(column.table())
        .markOfField(column.id())
        .orElseThrow(
            () ->
                column.refusal(
                    "is not known to hold codes. Name a column that permacode load, encode or bitmap has added to this very table, such as user_id_code."));
  }

  /** Refuses files whose codes the table's mark doesn't vouch for. */
  static void check(PinnedTable table, List<FileScanTask> files, boolean assumeSame) {
    MirroredTable ours = new MirroredTable(table);
    var _ = ours.markOf(files);
    if (ours.wasChangedByOthers()) {
      Origins.needWord(
          assumeSame,
          "Another program has changed the rows of %s, so its codes may be from another dictionary or history. The command that writes it undoes that with --rebuild."
              .formatted(table.name()));
    }
  }
}
