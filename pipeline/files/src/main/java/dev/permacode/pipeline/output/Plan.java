package dev.permacode.pipeline.output;

import dev.permacode.formats.Formats;
import dev.permacode.formats.Input;
import dev.permacode.formats.Input.Layout;
import dev.permacode.pipeline.input.InputFile;
import dev.permacode.pipeline.input.Inputs;
import dev.permacode.pipeline.manifest.Job;
import dev.permacode.pipeline.manifest.Manifest;
import dev.permacode.pipeline.manifest.Origin;
import dev.permacode.store.Location;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files that a run is to write.
 *
 * @param paths those of a job that makes a file of each input
 * @param unnamed whether it is a load that was given no id
 * @param sharedOut the files of all the job's parts, if they share them out
 */
public record Plan(
    Job job, List<Location> paths, boolean unnamed, @Nullable Inputs sharedOut, List<File> files) {
  /**
   * One of them.
   *
   * @param from the files whose rows go into it
   * @param keptCodes the columns of codes that it copies
   * @param fingerprint of its one input, if that is to be known again by other jobs
   */
  public record File(
      String name,
      List<InputFile> from,
      NewColumns added,
      Map<String, Origin> keptCodes,
      @Nullable Fingerprint fingerprint) {

    public File(String name, List<InputFile> from, NewColumns added) {
      this(name, from, added, Map.of(), null);
    }

    boolean keepsAllColumns() {
      return fingerprint == null || fingerprint.layout == Layout.WHOLE_TABLE;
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
    /** Once the output is written, this reads next to nothing. */
    Manifest.Input take() {
      return take(layout == Layout.WHOLE_TABLE);
    }

    Manifest.Input take(boolean whole) {
      return new Manifest.Input(
          Objects.toString(file.real(), ""), file.source().sizeBytes(), whole, as(whole));
    }

    String as(boolean whole) {
      long content =
          whole || input == null ? file.source().fingerprint() : input.fingerprintOfColumn();
      return Job.digest(
          Stream.concat(request.stream(), Stream.of(Long.toString(content))).toList());
    }
  }

  public Plan(Job job, List<File> files) {
    this(job, List.of(), files);
  }

  public Plan(Job job, List<Location> paths, List<File> files) {
    this(job, paths, false, null, files);
  }

  /** Whether it may take the place of another job that made the same files from the same bytes. */
  boolean repeatsOtherJobs() {
    return job.isLoad() ? unnamed : files.stream().allMatch(file -> file.fingerprint != null);
  }

  /** Whether it adds codes, and only its inputs tell it from the retry of a job that failed. */
  boolean isKnownByPaths() {
    return job.isLoad() ? unnamed : job.addsCodes();
  }

  /** Null for a file that is not made from one input. */
  @Nullable Fingerprint fingerprintOf(File file) {
    return file.fingerprint != null || job.sumsUp() || file.from.isEmpty()
        ? file.fingerprint
        : new Fingerprint(file.from.getFirst(), null, Layout.WHOLE_TABLE, List.of(job.id()));
  }

  /** Whether any of the job's files is known to be JSON. */
  boolean writesJson() {
    Stream<String> all =
        sharedOut == null ? names().stream() : sharedOut.files().stream().map(InputFile::name);
    return all.anyMatch(Manifest::isJsonData);
  }

  long listing() {
    return sharedOut == null ? 0 : sharedOut.listing();
  }

  public List<String> names() {
    return files.stream().map(File::name).toList();
  }
}
