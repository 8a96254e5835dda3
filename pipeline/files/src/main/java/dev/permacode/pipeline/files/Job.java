package dev.permacode.pipeline.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.client.Dictionary;
import java.util.List;
import java.util.UUID;

/**
 * Whose an output file is. Only a run of the same job may replace it.
 *
 * @param id a load's id; for other commands, a digest of what they were asked
 */
public record Job(
    String command, String dictionary, String dictionaryIdentity, String id, int part, int parts) {
  private static final String LOAD = "load";
  private static final String DECODE = "decode";
  private static final String BITMAP = "bitmap";

  public static Job load(Dictionary dictionary, String id, Part part) {
    return new Job(LOAD, dictionary.name(), dictionary.identity(), id, part.index(), part.count());
  }

  /** Of a command that only reads the dictionary. Asking the same again is a rerun. */
  public static Job read(String command, Dictionary dictionary, List<String> request) {
    return new Job(command, dictionary.name(), dictionary.identity(), digest(request), 0, 1);
  }

  /** It stays the same job when its PATHs gain files, so a day's bitmaps can be made again. */
  public static Job bitmap(Origin origin, List<String> request) {
    return new Job(BITMAP, origin.dictionary(), origin.identity(), digest(request), 0, 1);
  }

  /** Whether a run's files take the place of all that earlier runs wrote, and don't add to them. */
  boolean replacesEarlierRuns() {
    return command.equals(BITMAP);
  }

  /**
   * Whether its files that have no column names hold codes of its dictionary. Bitmaps that were
   * made from files without a manifest have no known dictionary.
   */
  boolean writesKnownCodes() {
    return !command.equals(DECODE) && !dictionaryIdentity.isEmpty();
  }

  /** Another writer of the same load. */
  Job sibling(int otherPart) {
    return new Job(command, dictionary, dictionaryIdentity, id, otherPart, parts);
  }

  /** Stands for the job in file names, where a load's id might not be safe. */
  String key() {
    return digest(List.of(command, dictionaryIdentity, id)) + "-" + part + "-of-" + parts;
  }

  private static String digest(List<String> words) {
    return UUID.nameUUIDFromBytes(String.join("\0", words).getBytes(UTF_8))
        .toString()
        .replace("-", "");
  }

  @Override
  public String toString() {
    if (command.equals(BITMAP)) {
      return "another bitmap command";
    }
    String whole = command.equals(LOAD) ? "load " + id + " into " : "another " + command + " from ";
    return (parts == 1 ? "" : "part " + part + "/" + parts + " of ") + whole + dictionary;
  }
}
