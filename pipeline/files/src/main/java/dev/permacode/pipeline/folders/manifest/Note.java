package dev.permacode.pipeline.folders.manifest;

import dev.permacode.pipeline.dataset.Job;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says that a run has begun in a folder, and has not finished. Its name has all that readers need.
 * Nothing tells whether the run is still alive.
 *
 * @param depth of the folder below the run's DIR
 * @param serial the number of the survey that it follows, or one of the constants
 * @param madeFolders how many, from DIR upwards, were made before it was known who may read them
 * @param files how many the note names, or 0
 * @param label the id, if that is fit for a file's name; or else empty
 */
public record Note(
    String command,
    long revision,
    String idDigest,
    int part,
    int depth,
    String run,
    int serial,
    int madeFolders,
    int files,
    String label) {
  /** Written before the run knows its files, so it speaks for all folders below too. */
  public static final int FIRST = 0;

  /** Only says that the run which left the other notes has given up. */
  public static final int FAILED = -1;

  /** Only says which inputs the run has found. */
  public static final int LISTED = -2;

  /** Only says which PATHs a retry needs, in place of those in the first note. */
  public static final int GIVEN = -3;

  /** Says that the folder has a file for each of the run's inputs, so that nobody need wait. */
  public static final int REPLAY = -4;

  /**
   * The text of some of a run's notes in its DIR, which tells its retry from other runs.
   *
   * @param startedMicros when a {@code bitmap} or {@code export} started, by its own clock; or 0
   * @param names of its files below DIR. A {@link #LISTED} note, which anyone may read, has digests
   *     of them. A {@link #FIRST} or {@link #GIVEN} note has digests of the PATHs.
   * @param inputs in a {@link #LISTED} note, one for each name. Up to 0.6.0 there were none.
   */
  public record Work(
      int parts, long startedMicros, List<String> names, Optional<List<Input>> inputs) {}

  /**
   * An input as a run found it.
   *
   * @param place a digest of where it really is
   */
  public record Input(String place, long bytes) {}

  private static final String LABEL = "[\\w=+@-]{0,64}";
  private static final Pattern NAME =
      Pattern.compile(
          "_([a-z]+)_r([0-9]{1,18})_([0-9a-f]{32})_([0-9]{1,9})_([0-9]{1,9})_([0-9a-f]{16})"
              + ("_(-?[0-9]{1,9})_([0-9]{1,9})_([0-9]{1,9})_(" + LABEL + ")"));

  public static Note first(String command, Revision of, int part, String run, int madeFolders) {
    String label = of.id().matches(LABEL) ? of.id() : "";
    return new Note(
        command, of.number(), of.idDigest(), part, 0, run, FIRST, madeFolders, 0, label);
  }

  /** Another of the same run. */
  public Note at(int newDepth, int newSerial) {
    return at(newDepth, newSerial, 0);
  }

  public Note at(int newDepth, int newSerial, int newFiles) {
    return new Note(
        command, revision, idDigest, part, newDepth, run, newSerial, madeFolders, newFiles, label);
  }

  public Note atRevision(long number) {
    return new Note(command, number, idDigest, part, depth, run, serial, madeFolders, files, label);
  }

  /** Null for any other name. */
  public static @Nullable Note parse(String name) {
    Matcher fields = NAME.matcher(name);
    return fields.matches()
        ? new Note(
            fields.group(1),
            Long.parseLong(fields.group(2)),
            fields.group(3),
            Integer.parseInt(fields.group(4)),
            Integer.parseInt(fields.group(5)),
            fields.group(6),
            Integer.parseInt(fields.group(7)),
            Integer.parseInt(fields.group(8)),
            Integer.parseInt(fields.group(9)),
            fields.group(10))
        : null;
  }

  /** Whether the runs are of one id, revision, part and DIR, so that one retries the other. */
  public boolean isLike(Note other) {
    return revision == other.revision
        && idDigest.equals(other.idDigest)
        && part == other.part
        && depth == other.depth;
  }

  public String name() {
    return Stream.of(
            command, "r" + revision, idDigest, part, depth, run, serial, madeFolders, files, label)
        .map(field -> "_" + field)
        .collect(Collectors.joining());
  }

  /** For messages. */
  public String describe() {
    return (part == 0 ? "" : "part " + part + " of ")
        + (label.isEmpty() ? "another " + command + " command" : command + " " + label)
        + (revision == 1 || Job.sumsUp(command) ? "" : " at revision " + revision);
  }
}
