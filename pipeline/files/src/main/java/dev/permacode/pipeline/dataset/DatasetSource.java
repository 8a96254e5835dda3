package dev.permacode.pipeline.dataset;

import dev.permacode.store.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a task's files come from: some folders, or a table. */
public interface DatasetSource {
  /** For a load or an encoder. A writer that is given a part of an output needs no other part. */
  default Inputs values(Part reader) throws IOException {
    return valuesOrNone(reader).requireFiles();
  }

  /** The same, but there may be no files. */
  Inputs valuesOrNone(Part reader) throws IOException;

  /** There may be none, as a finished output may have no files. */
  Inputs codes() throws IOException;

  /** The files, or the folders that hold them. A worker must have all of these under its roots. */
  List<Location> paths();

  /** The ending that the user gave for the files, if any. */
  default @Nullable String format() {
    return null;
  }

  /** Whether to take what there is of a dataset that is not whole. */
  default boolean allowIncomplete() {
    return false;
  }

  /** Stands for its paths and these options, whatever the files hold. */
  default String digest(@Nullable Object... options) throws IOException {
    List<String> words = new ArrayList<>(Arrays.stream(options).map(String::valueOf).toList());
    for (Location path : paths()) {
      words.add(path.real().toString());
    }
    return Job.digest(words);
  }
}
