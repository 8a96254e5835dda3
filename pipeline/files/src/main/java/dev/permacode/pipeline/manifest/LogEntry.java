package dev.permacode.pipeline.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.client.Mark;
import dev.permacode.pipeline.support.Json;
import dev.permacode.store.Location;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One change to a folder. Whoever creates the next entry of its log has decided that change, and
 * anyone may carry it out, any number of times, in the order of the lists.
 *
 * @param run that created it
 * @param retire the names that no run may write again
 * @param discard the drafts of runs that have been ended
 * @param files the drafts to publish, by their files' names
 * @param manifests the same, to be published last
 */
public record LogEntry(
    String run,
    State state,
    List<String> retire,
    List<String> discard,
    List<String> delete,
    Map<String, String> files,
    SortedMap<String, String> manifests) {
  static final LogEntry NONE = setting("", State.NEW);

  /**
   * What holds for the folder once the change is made.
   *
   * @param floor the least revision that may write to it
   * @param owner the id that raised the floor, if one did
   * @param marks the latest of the codes that were written to it, by their dictionary's name
   * @param excusedParts the {@linkplain Job#partKey keys} of parts that are gone on purpose, while
   *     other parts of their loads lie elsewhere
   */
  public record State(
      long floor, Optional<String> owner, Map<String, String> marks, Set<String> excusedParts) {
    public static final State NEW = new State(0, Optional.empty(), Map.of(), Set.of());

    public State {
      marks = new TreeMap<>(marks);
      excusedParts = new TreeSet<>(excusedParts);
    }

    public State raisedTo(long revision, Optional<String> id) {
      return new State(revision, id, marks, excusedParts);
    }

    public State withNoMarks() {
      return new State(floor, owner, Map.of(), excusedParts);
    }

    public State having(@Nullable Origin codes) {
      if (codes == null || codes.dictionary().isEmpty()) {
        return this;
      }
      // Sizes grow even where a restore has taken versions back.
      Comparator<Mark> order = Comparator.comparingLong(Mark::size).thenComparing(Mark.ORDER);
      Mark held = markOf(codes.dictionary());
      if (held != null && order.compare(held, codes.mark()) > 0) {
        return this;
      }
      Map<String, String> all = new TreeMap<>(marks);
      all.put(codes.dictionary(), codes.mark().abridged().toString());
      return new State(floor, owner, all, excusedParts);
    }

    public @Nullable Mark markOf(String dictionary) {
      String text = marks.get(dictionary);
      return text == null ? null : Mark.parse(text);
    }

    public State excusing(Collection<String> parts) {
      Set<String> all = new TreeSet<>(excusedParts);
      all.addAll(parts);
      return new State(floor, owner, marks, all);
    }
  }

  /** One that touches no file. */
  public static LogEntry setting(String run, State state) {
    return new LogEntry(run, state, List.of(), List.of(), List.of(), Map.of(), new TreeMap<>());
  }

  public Stream<String> drafts() {
    return Stream.concat(files.values().stream(), manifests.values().stream());
  }

  byte[] text() {
    return Json.stored(Manifest.FORMAT, this).getBytes(UTF_8);
  }

  static LogEntry parse(Location file, byte[] text) {
    LogEntry entry = Json.parse(file.toString(), text, Manifest.FORMAT, LogEntry.class);
    // Others act on these names, so none may lead out of the folder.
    boolean isSafe =
        Stream.of(entry.delete, entry.files.keySet(), entry.manifests.keySet())
                .flatMap(Collection::stream)
                .allMatch(Manifest::isPlainName)
            && Stream.concat(entry.discard.stream(), entry.drafts())
                .allMatch(OutputFolder::isDraft);
    if (!isSafe) {
      throw Json.damaged(file.toString());
    }
    return entry;
  }
}
