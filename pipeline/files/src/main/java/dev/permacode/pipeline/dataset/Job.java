package dev.permacode.pipeline.dataset;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.client.Dictionary;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What made an output's files.
 *
 * @param id the one that a load committed under, which is random if it was given none. For bitmaps
 *     it stands for the PATHs.
 * @param column a load's, if it was named
 * @param by what bitmaps are grouped by, unless their job is too old to say
 * @param options a digest of those that can change a file, unless the job is too old to say
 */
public record Job(
    String command,
    String dictionary,
    String dictionaryIdentity,
    String id,
    int part,
    int parts,
    Optional<String> column,
    Optional<List<GroupColumn>> by,
    Optional<String> options) {
  public static final String INVALID_ROWS = "_permacode_invalid";
  private static final String LOAD = "load";
  private static final String DECODE = "decode";
  private static final String EXPORT = "export";
  private static final String BITMAP = "bitmap";

  public static Job load(
      Dictionary dictionary, @Nullable String column, String id, Part part, String options) {
    return new Job(
        LOAD,
        dictionary.name(),
        dictionary.identity(),
        id,
        part.index(),
        part.count(),
        Optional.ofNullable(column),
        Optional.empty(),
        Optional.of(options));
  }

  /** Of a command that only reads the dictionary. */
  public static Job read(String command, Dictionary dictionary, String options) {
    return whole(command, dictionary.name(), dictionary.identity(), Optional.empty(), options);
  }

  public static Job bitmap(@Nullable NamedMark origin, List<GroupColumn> by, String options) {
    String dictionary = origin == null ? "" : origin.dictionary();
    String identity = origin == null ? "" : origin.mark().dictionary();
    return whole(BITMAP, dictionary, identity, Optional.of(by), options);
  }

  /** Of a command that has nothing to do with a dictionary. */
  public static Job of(String command) {
    return whole(command, "", "", Optional.empty(), "");
  }

  private static Job whole(
      String command,
      String dictionary,
      String identity,
      Optional<List<GroupColumn>> by,
      String options) {
    return new Job(
        command, dictionary, identity, "", 0, 1, Optional.empty(), by, Optional.of(options));
  }

  /** Whether the command's files stand for all that there is, so that each run replaces them. */
  public static boolean sumsUp(String command) {
    return command.equals(BITMAP) || command.equals(EXPORT);
  }

  public boolean makesBitmaps() {
    return command.equals(BITMAP);
  }

  public boolean isLoad() {
    return command.equals(LOAD);
  }

  public boolean encodes() {
    return isLoad() || command.equals("encode");
  }

  /** Whether its files without columns hold values, and not codes. */
  public boolean writesValues() {
    return command.equals(DECODE);
  }

  /** Whether the two make the same file of the same input, as far as they tell. */
  public boolean worksLike(Job other) {
    return command.equals(other.command)
        && (command.equals(BITMAP) || dictionaryIdentity.equals(other.dictionaryIdentity))
        && (options.isEmpty() || other.options.isEmpty() || options.equals(other.options));
  }

  /** The same for all parts of one job. It is safe in a file's name, as a load's id may not be. */
  public String wholeKey() {
    return digest(List.of(command, command.equals(BITMAP) ? "" : dictionaryIdentity, id));
  }

  /** Stands for one of the job's parts. */
  public String partKey(int index) {
    return wholeKey() + "-" + index + "-of-" + parts;
  }

  /** Of the file that lists the rows whose values were invalid. */
  public String invalidRowsName() {
    String whole = column.map(name -> digest(List.of(wholeKey(), name))).orElseGet(this::wholeKey);
    return INVALID_ROWS + "-" + whole + "-" + part + "-of-" + parts;
  }

  public Job withId(String other) {
    return new Job(
        command, dictionary, dictionaryIdentity, other, part, parts, column, by, options);
  }

  public Job withBy(Optional<List<GroupColumn>> other) {
    return new Job(
        command, dictionary, dictionaryIdentity, id, part, parts, column, other, options);
  }

  public Job withOptions(Optional<String> other) {
    return new Job(command, dictionary, dictionaryIdentity, id, part, parts, column, by, other);
  }

  public static String digestOf(@Nullable Object... options) {
    return digest(Arrays.stream(options).map(String::valueOf).toList());
  }

  public static String digest(List<String> words) {
    return UUID.nameUUIDFromBytes(String.join("\0", words).getBytes(UTF_8))
        .toString()
        .replace("-", "");
  }

  /** For messages. */
  public String describe(int index) {
    if (command.equals(BITMAP) || dictionary.isEmpty()) {
      return "another " + command + " command";
    }
    String load = id.isEmpty() ? "another load" : "load " + id;
    String whole = isLoad() ? load + " into " : "another " + command + " from ";
    return (parts == 1 ? "" : "part " + index + "/" + parts + " of ") + whole + dictionary;
  }

  @Override
  public String toString() {
    return describe(part);
  }
}
