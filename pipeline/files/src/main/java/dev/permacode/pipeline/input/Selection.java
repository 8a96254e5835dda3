package dev.permacode.pipeline.input;

import dev.permacode.store.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Which files a task is to read.
 *
 * @param paths files and folders
 * @param piped a copy of standard input, if that is read too
 * @param format the ending for files that have no known one, as Hive's have none. If all have one,
 *     it overrules theirs.
 * @param allowIncomplete whether to take what there is of an output or an input that is not whole
 * @param reader the request in the claim of the command that reads them, if it has one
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

  public Selection readBy(String request) {
    return new Selection(paths, piped, format, hidden, allowIncomplete, request);
  }

  public static Selection of(Location... paths) {
    return new Selection(List.of(paths), null, null, Hidden.REFUSE, false);
  }

  /** What makes two requests the same: these options, and the same PATHs. A pipe never is. */
  public List<String> request(@Nullable Object... options) throws IOException {
    List<String> request = new ArrayList<>(Arrays.stream(options).map(String::valueOf).toList());
    for (Location path : paths) {
      request.add(path.real().toString());
    }
    if (piped != null) {
      request.add(UUID.randomUUID().toString());
    }
    return request;
  }
}
