package dev.permacode.iceberg.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.Sha256;
import java.util.List;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;

/** Keys for units. Targets keep them in their files' names, so a change here remakes every file. */
public final class UnitKeys {
  private static final int KEY_BYTES = 16;

  private UnitKeys() {}

  /**
   * Names a source file's live rows. The sequence number tells a path that was added again, and the
   * offset tells two deletion vectors in one file.
   */
  public static String of(FileScanTask task) {
    DataFile file = task.file();
    List<String> deletes =
        task.deletes().stream()
            .map(delete -> delete.location() + "@" + delete.contentOffset())
            .sorted()
            .toList();
    return hash(
        file.location(),
        file.fileSizeInBytes() + "@" + file.dataSequenceNumber(),
        String.join("\0", deletes));
  }

  /** Names the rows of several files, in any order. */
  public static String of(List<FileScanTask> tasks) {
    return hash(tasks.stream().map(UnitKeys::of).sorted().toArray(String[]::new));
  }

  static String hash(String... parts) {
    return Sha256.hexOf(String.join("\0", parts).getBytes(UTF_8)).substring(0, 2 * KEY_BYTES);
  }
}
