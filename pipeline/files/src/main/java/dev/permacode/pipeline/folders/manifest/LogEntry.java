package dev.permacode.pipeline.folders.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.client.Mark;
import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.dataset.NamedMark;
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
 * @param checksums of those drafts whose names are taken, so that being there shows nothing
 * @param adopted the files that were there before the log, by their manifests' names
 */
public record LogEntry(
    String run,
    State state,
    List<String> retire,
    List<String> discard,
    List<String> delete,
    Map<String, String> files,
    SortedMap<String, String> manifests,
    Optional<Map<String, String>> checksums,
    Optional<Map<String, Set<String>>> adopted) {
  static final LogEntry NONE = setting("", State.NEW);

  /** What an entry says of a manifest that never came, or has gone. Some files may be there. */
  public record Lost(String run, Set<String> files) {
    public Lost {
      files = new TreeSet<>(files);
    }
  }

  /**
   * What holds for the folder once the change is made.
   *
   * @param floor the least revision that may write to it
   * @param owner the id that raised the floor, if one did
   * @param marks the latest of the codes that were written to it, by their dictionary's name
   * @param excusedParts the {@linkplain Job#partKey keys} of parts that are gone on purpose, while
   *     other parts of their loads lie elsewhere
   * @param lost by the manifests' names
   * @param forgotten whether it was deleted with its records, so that its revision is not known
   * @param startedMicros when the command of its last {@code bitmap} or {@code export} started
   */
  public record State(
      long floor,
      Optional<String> owner,
      Map<String, String> marks,
      Set<String> excusedParts,
      Optional<Map<String, Lost>> lost,
      Optional<Boolean> forgotten,
      Optional<Long> startedMicros) {
    public static final State NEW =
        new State(
            0,
            Optional.empty(),
            Map.of(),
            Set.of(),
            Optional.empty(),
            Optional.empty(),
            Optional.empty());

    public State {
      marks = new TreeMap<>(marks);
      excusedParts = new TreeSet<>(excusedParts);
    }

    public State raisedTo(long revision, Optional<String> id) {
      return new State(revision, id, marks, excusedParts, lost, forgotten, startedMicros);
    }

    public Map<String, Lost> lostManifests() {
      return lost.orElse(Map.of());
    }

    public boolean hasLost(String file) {
      return lostManifests().values().stream().anyMatch(each -> each.files.contains(file));
    }

    public State withLost(Map<String, Lost> all) {
      return new State(
          floor,
          owner,
          marks,
          excusedParts,
          Optional.of(new TreeMap<>(all)),
          forgotten,
          startedMicros);
    }

    public State withoutLost(Collection<String> manifests) {
      Map<String, Lost> left = new TreeMap<>(lostManifests());
      manifests.forEach(left::remove);
      return withLost(left);
    }

    /** Any run may be a retry of what was deleted, so it takes none until a user reopens it. */
    public boolean isClosed() {
      return forgotten.orElse(false);
    }

    public State withClosed(boolean is) {
      return new State(floor, owner, marks, excusedParts, lost, Optional.of(is), startedMicros);
    }

    /** Whether its last run was of {@code bitmap} or {@code export}. Those of 0.5.0 don't show. */
    public boolean isSummedUp() {
      return startedMicros.orElse(0L) != 0;
    }

    public State startedAt(long micros) {
      return new State(floor, owner, marks, excusedParts, lost, forgotten, Optional.of(micros));
    }

    public State withNoMarks() {
      return new State(floor, owner, Map.of(), excusedParts, lost, forgotten, startedMicros);
    }

    public State having(@Nullable NamedMark codes) {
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
      return new State(floor, owner, all, excusedParts, lost, forgotten, startedMicros);
    }

    private @Nullable Mark markOf(String dictionary) {
      String text = marks.get(dictionary);
      return text == null ? null : Mark.parse(text);
    }

    /** A rename keeps the identity. */
    public List<Mark> marksOf(String dictionary, String identity) {
      return marks.entrySet().stream()
          .filter(
              held ->
                  held.getKey().equals(dictionary)
                      || Mark.parse(held.getValue()).dictionary().equals(identity))
          .map(held -> Mark.parse(held.getValue()))
          .toList();
    }

    public State excusing(Collection<String> parts) {
      Set<String> all = new TreeSet<>(excusedParts);
      all.addAll(parts);
      return new State(floor, owner, marks, all, lost, forgotten, startedMicros);
    }
  }

  /** One that touches no file. */
  public static LogEntry setting(String run, State state) {
    return discarding(run, state, List.of());
  }

  /** One that touches only drafts. */
  public static LogEntry discarding(String run, State state, List<String> drafts) {
    return new LogEntry(
        run,
        state,
        List.of(),
        drafts,
        List.of(),
        Map.of(),
        new TreeMap<>(),
        Optional.empty(),
        Optional.empty());
  }

  /** Not so for those of {@code adopt}, {@code forget} and 0.5.0. */
  public boolean isOfARun() {
    return checksums.isPresent();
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
            && entry.state.lostManifests().entrySet().stream()
                .allMatch(
                    lost ->
                        ManifestName.parse(lost.getKey()) != null
                            && lost.getValue().files.stream().allMatch(Manifest::isPlainName))
            && entry.adopted.orElse(Map.of()).values().stream()
                .flatMap(Set::stream)
                .allMatch(Manifest::isPlainName)
            && Stream.concat(entry.discard.stream(), entry.drafts())
                .allMatch(OutputFolder::isDraft);
    if (!isSafe) {
      throw Json.damaged(file.toString());
    }
    return entry;
  }
}
