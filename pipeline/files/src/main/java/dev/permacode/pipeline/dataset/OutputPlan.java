package dev.permacode.pipeline.dataset;

import dev.permacode.formats.Formats;
import dev.permacode.formats.Input;
import dev.permacode.formats.Input.Layout;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files that a run is to write.
 *
 * @param sharedOut the files of all the job's parts, if they share them out
 */
public record OutputPlan(Job job, @Nullable Inputs sharedOut, List<File> files) {
  /**
   * One of them.
   *
   * @param from the files whose rows go into it
   * @param keptCodes the columns of codes that it copies
   * @param fingerprint of its one input, if less than all of that may count
   */
  public record File(
      String name,
      List<InputFile> from,
      NewColumns added,
      Map<String, NamedMark> keptCodes,
      @Nullable Fingerprint fingerprint) {

    public File(String name, List<InputFile> from, NewColumns added) {
      this(name, from, added, Map.of(), null);
    }
  }

  /** The columns that a job gives a table, and those of them that hold its codes. */
  public record NewColumns(List<String> all, List<String> codes) {
    public static final NewColumns NONE = new NewColumns(List.of(), List.of());

    /** Of a file that {@link Formats#export} writes. */
    public static NewColumns exportedTo(String name) {
      return Formats.hasColumns(name)
          ? new NewColumns(
              List.of(Formats.EXPORTED_VALUES, Formats.EXPORTED_CODES),
              List.of(Formats.EXPORTED_CODES))
          : NONE;
    }
  }

  /**
   * Stands for an input's rows, and for how they are coded, whatever its name.
   *
   * @param input null if all of the file always counts
   * @param layout how much of the input the output depends on
   * @param request the dictionary, the column, and the options that change the codes
   */
  public record Fingerprint(
      InputFile file, @Nullable Input input, Layout layout, List<String> request) {
    public boolean isOfWholeFile() {
      return layout != Layout.NEW_COLUMN_ONLY || input == null;
    }

    /** Once the output is written, this reads next to nothing. */
    public long ofContent() {
      return isOfWholeFile()
          ? file.source().fingerprint()
          : Objects.requireNonNull(input).fingerprintOfColumn();
    }
  }

  public OutputPlan(Job job, List<File> files) {
    this(job, null, files);
  }

  /** None for a file that is not made from one input. */
  public Optional<Fingerprint> fingerprintOf(int index) {
    File file = files.get(index);
    return file.fingerprint != null || Job.sumsUp(job.command()) || file.from.isEmpty()
        ? Optional.ofNullable(file.fingerprint)
        : Optional.of(new Fingerprint(file.from.getFirst(), null, Layout.WHOLE_TABLE, List.of()));
  }

  /** Of all of the job's files that this part knows of. */
  public Stream<String> namesOfJob() {
    return sharedOut == null
        ? files.stream().map(File::name)
        : sharedOut.files().stream().map(InputFile::name);
  }

  public long listing() {
    return sharedOut == null ? 0 : sharedOut.listing();
  }
}
