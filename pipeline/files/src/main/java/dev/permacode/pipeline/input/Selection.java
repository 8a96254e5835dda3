package dev.permacode.pipeline.input;

import dev.permacode.pipeline.manifest.Job;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which files a task is to read.
 *
 * @param paths files and folders
 * @param piped a copy of standard input, if that is read too
 * @param format the ending for files that have no known one, as Hive's have none. If all have one,
 *     it overrules theirs.
 * @param allowIncomplete whether to take what there is of an output or an input that is not whole
 * @param reader {@linkplain Unfinished#writerOf stands for} the command that reads them, if that
 *     has left a note
 */
public record Selection(
    List<Location> paths,
    @Nullable InputFile piped,
    @Nullable String format,
    Hidden hidden,
    boolean allowIncomplete,
    String reader) {

  public Selection(
      List<Location> paths,
      @Nullable InputFile piped,
      @Nullable String format,
      Hidden hidden,
      boolean allowIncomplete) {
    this(paths, piped, format, hidden, allowIncomplete, "");
  }

  Selection withPaths(List<Location> others) {
    return new Selection(others, piped, format, hidden, allowIncomplete, reader);
  }

  public Selection readBy(String request) {
    return new Selection(paths, piped, format, hidden, allowIncomplete, request);
  }

  /** Stands for these PATHs and options, whatever the files hold. */
  public String digest(@Nullable Object... options) throws IOException {
    List<String> words = new ArrayList<>(Arrays.stream(options).map(String::valueOf).toList());
    for (Location path : paths) {
      words.add(path.real().toString());
    }
    return Job.digest(words);
  }

  public static Selection of(Location... paths) {
    return new Selection(List.of(paths), null, null, Hidden.REFUSE, false);
  }
}
