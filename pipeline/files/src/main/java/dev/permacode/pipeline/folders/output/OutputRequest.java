package dev.permacode.pipeline.folders.output;

import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.dataset.Part;
import dev.permacode.pipeline.folders.input.Glob;
import dev.permacode.pipeline.folders.manifest.Revision;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/**
 * What a command line says about its output folder.
 *
 * @param foldersOfParts those below DIR that the job's parts have files for, if the command knows
 * @param paths digests of the real places of the command's PATHs, which its retry needs too
 */
public record OutputRequest(
    String command,
    Revision revision,
    Part part,
    Set<Option> options,
    Set<String> foldersOfParts,
    List<String> paths) {
  /** What {@link #paths} has for the PATH {@code -}. */
  public static final String STANDARD_INPUT = "-";

  private static final String OR_ITS_TOP = ":";

  public enum Option {
    /** The files need not outlast a power failure. */
    NO_SYNC,
    /** The revision is of this id's files alone, and other ids' stay. */
    APPEND,
    /** It may remove more than a restatement usually does, and other programs' files. */
    OVERWRITE,
    /** It may add an input whose bytes the folder has under another name. */
    ALLOW_COPIES,
    /** Nothing else writes to the folder, so its store need not keep writers apart. */
    SOLE_WRITER
  }

  public OutputRequest(String command, Revision revision, Part part, Set<Option> options) {
    this(command, revision, part, options, Set.of(), List.of());
  }

  public OutputRequest withFoldersOfParts(Set<String> folders) {
    return new OutputRequest(command, revision, part, options, folders, paths);
  }

  public OutputRequest withPaths(List<String> digests) {
    return new OutputRequest(command, revision, part, options, foldersOfParts, digests);
  }

  public OutputRequest withPart(Part other) {
    return new OutputRequest(command, revision, other, options, foldersOfParts, paths);
  }

  /**
   * What {@link #paths} has for that PATH. A pattern's is followed by that of the folder which
   * holds all its matches.
   */
  public static String digestOf(Location path) {
    try {
      Location top = path.toString().contains("/../") ? null : Glob.topOf(path);
      return Job.digestOf(path.real()) + (top == null ? "" : OR_ITS_TOP + Job.digestOf(top.real()));
    } catch (IOException theRunWillSayWhy) {
      return Job.digestOf(path);
    }
  }

  /** The digests of the places that each stand for an entry of {@link #paths}, its own first. */
  static List<String> placesFor(String path) {
    return List.of(path.split(OR_ITS_TOP));
  }

  /** With no id, at the first revision. */
  public static OutputRequest of(String command, Option... options) {
    return new OutputRequest(command, new Revision("", 1), Part.WHOLE, Set.of(options));
  }

  boolean has(Option option) {
    return options.contains(option);
  }

  /** Whether its files keep their names, and each run takes the next revision by itself. */
  boolean sumsUp() {
    return Job.sumsUp(command);
  }

  boolean mayWriteBitmaps() {
    return command.equals("bitmap") || command.equals("mark");
  }

  boolean forgets() {
    return command.equals(Forgetting.COMMAND);
  }

  boolean addsRows() {
    return !sumsUp() && !forgets();
  }

  /** Whether it replaces lower revisions in all folders below DIR. */
  boolean restatesAll() {
    return !has(Option.APPEND) && !sumsUp() && revision.number() > 1;
  }

  OutputRequest at(long number) {
    return new OutputRequest(
        command, new Revision(revision.id(), number), part, options, foldersOfParts, paths);
  }
}
