package dev.permacode.pipeline.counts;

import dev.permacode.client.Mark;
import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Columns;
import dev.permacode.formats.bitmap.BitmapFormat;
import dev.permacode.pipeline.columns.Origins;
import dev.permacode.pipeline.dataset.GroupColumn;
import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.dataset.NamedMark;
import dev.permacode.pipeline.folders.input.Listed;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Tells whether files of one name, from several jobs, are of one group. */
public final class Groupings {
  private final Map<List<GroupColumn>, String> holders = new LinkedHashMap<>();

  /**
   * By the ids of jobs too old to say how they grouped. Such an id stands for all of the options. A
   * marked copy's job has none, so it goes by its folder.
   */
  private final Map<String, String> unsaid = new LinkedHashMap<>();

  /**
   * What the manifest of some bitmaps' copies is to say of their groups. It is empty if theirs are
   * too old to say, and has no column if they have no manifest, as other programs' bitmaps don't.
   */
  public static Optional<List<GroupColumn>> ofCopies(List<InputFile> bitmaps) {
    Groupings all = new Groupings();
    all.add(bitmaps);
    // The user's word is about the members, and so doesn't join marked groups with unmarked ones.
    Map<List<String>, String> kinds = new LinkedHashMap<>();
    all.holders.forEach(
        (by, holder) ->
            kinds.putIfAbsent(
                by.stream().map(it -> it.column() + "/" + it.mark().isPresent()).toList(), holder));
    List<String> holders =
        Stream.concat(kinds.values().stream(), all.unsaid.values().stream().limit(1)).toList();
    if (holders.size() > 1) {
      throw PermacodeException.invalid(
          "%s and %s are not known to be grouped by the same columns, and a copy can record only one grouping. Mark each grouping by itself."
              .formatted(holders.get(0), holders.get(1)));
    } else if (!all.unsaid.isEmpty()) {
      return Optional.empty();
    }
    List<String> names = all.byNames().keySet().stream().findFirst().orElse(List.of());
    List<GroupColumn> by = new ArrayList<>();
    for (Origins origins : all.originsByPosition()) {
      Optional<NamedMark> merged = Optional.ofNullable(origins.merge(/* assumeSame= */ true));
      by.add(new GroupColumn(names.get(by.size()), merged.map(it -> it.mark().toString())));
    }
    return Optional.of(by);
  }

  /** A job that did not group shares no name with one that did. */
  public void add(List<InputFile> bitmaps) {
    for (InputFile file : bitmaps) {
      if (file.listed() instanceof Listed listed
          && !BitmapFormat.stem(listed.name()).equals(GroupName.ALL)) {
        Job job = listed.manifest().job();
        String holder = file.source().name();
        String id = job.command().equals("mark") ? listed.folder().toString() : job.id();
        job.by()
            .ifPresentOrElse(
                by -> holders.putIfAbsent(by, holder), () -> unsaid.putIfAbsent(id, holder));
      }
    }
  }

  /** Refuses bitmaps that were grouped by other columns, or by codes of other origins. */
  public void checkSame(boolean assumeSame) {
    Map<List<String>, String> byNames = byNames();
    if (!unsaid.isEmpty() && unsaid.size() + holders.size() > 1) {
      Origins.needWord(
          assumeSame,
          unsaid.values().iterator().next()
              + " is from an earlier release, which did not record what it was grouped by, so its"
              + " groups may not be those of the other bitmaps.");
    }
    if (byNames.size() > 1) {
      List<String> two =
          byNames.entrySet().stream()
              .limit(2)
              .map(
                  by ->
                      by.getValue()
                          + " is grouped by "
                          + (by.getKey().isEmpty() ? "unknown columns" : Columns.list(by.getKey())))
              .toList();
      Origins.needWord(assumeSame, String.join(", and ", two) + ". Count each grouping by itself.");
    }
    originsByPosition().forEach(origins -> origins.merge(assumeSame));
  }

  /** One file for each list of columns. */
  private Map<List<String>, String> byNames() {
    Map<List<String>, String> byNames = new LinkedHashMap<>();
    holders.forEach(
        (by, holder) -> byNames.putIfAbsent(by.stream().map(GroupColumn::column).toList(), holder));
    return byNames;
  }

  private Collection<Origins> originsByPosition() {
    Map<Integer, Origins> byPosition = new LinkedHashMap<>();
    holders.forEach(
        (by, holder) -> {
          for (int position = 0; position < by.size(); position++) {
            NamedMark origin =
                by.get(position)
                    .mark()
                    .map(text -> new NamedMark("", Mark.parse(text)))
                    .orElse(null);
            byPosition.computeIfAbsent(position, _ -> new Origins("groups")).add(origin, holder);
          }
        });
    return byPosition.values();
  }
}
