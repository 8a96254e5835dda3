package dev.permacode.pipeline.input;

import dev.permacode.formats.Formats;
import dev.permacode.formats.bitmap.BitmapFormat;
import dev.permacode.pipeline.manifest.Ledger;
import java.util.regex.Pattern;

/** What a name says about whether a file or folder is data. */
public final class FileNames {
  /** What programs are known to leave beside data. */
  private static final Pattern LEFTOVER =
      Pattern.compile(
          String.join(
              "|",
              // Hadoop, Hive, Impala, Spark and Flink
              "_SUCCESS.*|_FAILURE|_FAILED|_temporary|_logs|_(common_)?metadata|__magic.*|_tmp\\..*",
              "_task_tmp\\..*|\\.hive-staging.*|\\.spark-staging.*|[._]impala_insert_staging",
              ".*(\\.crc|\\._COPYING_|_\\$folder\\$)|\\..*\\.(inprogress|pending)\\b.*",
              // Copies under way, and file systems
              "\\..*\\.(tmp|temp|part|partial)|\\.~tmp~|\\.nfs\\p{XDigit}+|\\.fuse_hidden.*",
              "\\.snapshots?|\\.zfs|\\.Trash.*|\\.fseventsd|\\.Spotlight-V100",
              // Desktops, editors and version control
              "\\.DS_Store|\\._.*|__MACOSX|Thumbs\\.db|desktop\\.ini|.*~|\\.#.*|\\.~lock\\..*",
              "\\.ipynb_checkpoints|__pycache__|\\.idea|\\.vscode|\\.git|\\.hg|\\.svn|\\.dvc"),
          Pattern.DOTALL);

  private FileNames() {}

  static boolean isLeftover(String name) {
    return Ledger.isBookkeeping(name) || LEFTOVER.matcher(name).matches();
  }

  /** Whether Spark and pyarrow pass over it. {@code _day=1} is a partition. */
  static boolean isHidden(String name) {
    return name.startsWith(".") || (name.startsWith("_") && !name.contains("="));
  }

  /** Whether a reader of its folder would take a file of this name, with no option. */
  public static boolean isPlain(String name) {
    return !isHidden(name) && !isLeftover(name);
  }

  static boolean hasKnownEnding(String name) {
    return Formats.knows(name) || BitmapFormat.of(name) != null;
  }
}
