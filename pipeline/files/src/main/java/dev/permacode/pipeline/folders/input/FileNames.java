package dev.permacode.pipeline.folders.input;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Formats;
import dev.permacode.formats.bitmap.BitmapFormat;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What a name says about whether a file or folder is data. */
public final class FileNames {
  /** The files that are known to be no data. No other file with bytes is passed over unasked. */
  private static final Pattern LEFTOVER_FILE =
      anyOf(
          // Hadoop, Hive and Spark
          "_SUCCESS.*|_(common_)?metadata|.*(\\.crc|_\\$folder\\$)",
          "\\.pig_(header|schema)",
          // Flags and notes
          "[._](?i:done|ready|completed?|finished|keep|readme(\\.md)?)",
          // Version control
          "\\.(git|hg|dvc|docker)ignore|\\.git(keep|attributes|modules)|\\.editorconfig|\\.env",
          // Desktops and editors
          "\\..*\\.sw[nop]|\\.directory|\\.localized",
          "\\.DS_Store|\\._.*|Thumbs\\.db|desktop\\.ini|.*~|\\.#.*|\\.~lock\\..*");

  /** The same, where they may be folders too. */
  private static final Pattern LEFTOVER =
      anyOf(
          // File systems
          "lost\\+found|\\.nfs\\p{XDigit}+|\\.fuse_hidden.*",
          "\\.snapshots?|\\.zfs|\\.Trash.*|\\.fseventsd|\\.Spotlight-V100",
          // Desktops, editors and version control
          "__MACOSX|\\.ipynb_checkpoints|__pycache__|\\.idea|\\.vscode|\\.git|\\.hg|\\.svn|\\.dvc",
          "\\.github|\\.venv|\\.(mypy|pytest|ruff)_cache|\\.stfolder");

  /** Where programs keep data until it is whole, and how they say that it never will be. */
  private static final Pattern UNFINISHED =
      anyOf(
          // Hadoop, Hive, Impala, Spark, Flink and Beam
          "_temporary|__magic.*|_tmp\\..*|_task_tmp\\..*|\\.hive-staging.*|\\.spark-staging.*",
          "[._]impala_insert_staging|.*\\._COPYING_|\\..*\\.(inprogress|pending)\\b.*",
          "\\.temp-beam.*|beam-temp-.*-\\p{XDigit}{32}",
          String.join("|", Staging.FAILURES),
          // Copies and downloads. A name with = in it is a partition's.
          "[^=]*\\.[^=]*\\.(tmp|temp|part|partial|filepart|crdownload)|\\.~tmp~",
          "[^=]*_\\.gstmp");

  /**
   * What the AWS command calls a file while it fetches it. A date or a digest in that place has no
   * capitals.
   */
  private static final Pattern AWS = Pattern.compile("([^=]+)\\.(?=\\w*[A-F])\\p{XDigit}{8}");

  /** What rsync calls a file while it copies it. */
  private static final Pattern RSYNC = Pattern.compile("\\.(.+)\\.\\p{Alnum}{6}");

  /** What a listing puts in the place of a byte that is not UTF-8. */
  private static final String UNDECODED = "\uFFFD";

  private FileNames() {}

  private static Pattern anyOf(String... patterns) {
    return Pattern.compile(String.join("|", patterns), Pattern.DOTALL);
  }

  /**
   * No pattern here matches such a name, and trying them all takes longer than opening the file.
   */
  private static boolean isOrdinary(String name) {
    return !name.startsWith(".") && !name.startsWith("_") && Formats.knows(name);
  }

  static boolean isLeftover(String name) {
    return !isOrdinary(name) && (isLeftoverFolder(name) || LEFTOVER_FILE.matcher(name).matches());
  }

  static boolean isLeftover(String name, Location.Status status) {
    return status.kind() == Location.Kind.FOLDER ? isLeftoverFolder(name) : isLeftover(name);
  }

  /** A partition's name ends in a value, which may look like anything: {@code page=/~}. */
  static boolean isLeftoverFolder(String name) {
    return OutputFolder.isBookkeeping(name) || LEFTOVER.matcher(name).matches();
  }

  static boolean isUnfinished(String name) {
    return !isOrdinary(name)
        && !OutputFolder.isBookkeeping(name)
        && (UNFINISHED.matcher(name).matches() || wrapsData(RSYNC, name) || wrapsData(AWS, name));
  }

  private static boolean wrapsData(Pattern copying, String name) {
    Matcher copy = copying.matcher(name);
    return copy.matches() && hasKnownEnding(copy.group(1));
  }

  /** Refuses an entry whose name a listing could not decode. */
  static void checkDecoded(Location folder, String name) throws IOException {
    if (name.contains(UNDECODED) && folder.resolve(name).status() == null) {
      throw PermacodeException.invalid(
          folder.resolve(name) + " has a name that is not UTF-8. Rename it, as convmv does.");
    }
  }

  /** The name that {@code a.csv.part} and its like will have. Any other stays as it is. */
  static String onceWhole(String name) {
    String shorter = name.replaceFirst("(_\\.gstmp|\\.[^.]*)$", "");
    return isUnfinished(name) && (hasKnownEnding(shorter) || name.endsWith("._COPYING_"))
        ? shorter
        : name;
  }

  /** Whether Spark and pyarrow pass over it. {@code _day=1} is a partition. */
  static boolean isHidden(String name) {
    return name.startsWith(".") || (name.startsWith("_") && !name.contains("="));
  }

  /** Whether a reader of its folder would take a file of this name, with no option. */
  public static boolean isPlain(String name) {
    return !isHidden(name) && !isLeftover(name) && !isUnfinished(name);
  }

  /** The same, for a folder. */
  public static boolean isPlainFolder(String name) {
    return !isHidden(name) && !isLeftoverFolder(name) && !isUnfinished(name);
  }

  public static boolean hasKnownEnding(String name) {
    return Formats.knows(name) || BitmapFormat.of(name) != null;
  }
}
