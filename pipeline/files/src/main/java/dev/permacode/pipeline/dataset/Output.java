package dev.permacode.pipeline.dataset;

import dev.permacode.client.Mark;
import dev.permacode.formats.Destination;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.store.Location;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The files of one run. They are named when it is opened, and written in one call. */
public interface Output extends Closeable {
  /** Fills the files, several at once. */
  @FunctionalInterface
  interface Contents {
    /** Returns how many rows it wrote. */
    long write(int file, Destination to) throws IOException;
  }

  /**
   * May begin the files before the {@link #commit}, each as far as it gets without its marks.
   * {@link #write} must be given the same contents.
   */
  default void begin(Contents contents) {}

  /** Commits a load whose input has been read. It may be refused first. */
  default <R> R commit(Parallel.Pending<R> commit) throws IOException, InterruptedException {
    return commit.get();
  }

  /**
   * Has {@link #write} add the list of the job's invalid rows, which comes and goes with the job.
   * Returns where that will be, or null if there is no room for one.
   */
  default @Nullable String listInvalid(Location.Contents rows) {
    return null;
  }

  /**
   * Writes every file, starting them in the order of the plan.
   *
   * @param mark of the job's own codes, or null if nothing is known of them
   */
  default void write(@Nullable Mark mark, Contents contents)
      throws IOException, InterruptedException {
    write(mark, List.of(), contents);
  }

  /** The same for a job of several columns, with the origins of those after the first. */
  void write(@Nullable Mark mark, List<NamedMark> also, Contents contents)
      throws IOException, InterruptedException;

  /**
   * For a file that another process is to write, with codes of these origins. Each try takes its
   * own.
   */
  default Draft newDraft(int file, List<NamedMark> origins) {
    throw new UnsupportedOperationException();
  }

  /** In place of {@link #write}, given one finished draft of each file. The rest are discarded. */
  default void publish(@Nullable Mark mark, List<NamedMark> also, List<Draft.Written> drafts) {
    throw new UnsupportedOperationException();
  }

  /** The latest marks that its folders have with a dictionary's name or identity, and where. */
  default Map<Mark, String> heldMarks(String dictionary, String identity) {
    return Map.of();
  }

  /** Whether its files take the place of an earlier run's, which held the same rows. */
  default boolean isReplay() {
    return false;
  }
}
