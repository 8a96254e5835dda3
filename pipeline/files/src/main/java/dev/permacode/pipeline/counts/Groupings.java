package dev.permacode.pipeline.counts;

import dev.permacode.client.Mark;
import dev.permacode.formats.Columns;
import dev.permacode.formats.bitmap.BitmapFormat;
import dev.permacode.pipeline.columns.Origins;
import dev.permacode.pipeline.dataset.GroupColumn;
import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.dataset.NamedMark;
import dev.permacode.pipeline.folders.input.Listed;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Tells whether files of one name, from several jobs, are of one group. */
public final class Groupings {
  private final Map<List<GroupColumn>, String> holders = new LinkedHashMap<>();

  /**
   * By the ids of jobs too old to say how they grouped. Such an id stands for all of the options.
   */
  private final Map<String, String> unsaid = new LinkedHashMap<>();

  /** A job that did not group shares no name with one that did. */
  public void add(List<InputFile> bitmaps) {
    for (InputFile file : bitmaps) {
      if (file.listed() instanceof Listed listed
          && !BitmapFormat.stem(listed.name()).equals(GroupName.ALL)) {
        Job job = listed.manifest().job();
        String holder = file.source().name();
        job.by()
            .ifPresentOrElse(
                by -> holders.putIfAbsent(by, holder), () -> unsaid.putIfAbsent(job.id(), holder));
      }
    }
  }

  /** Refuses bitmaps that were grouped by other columns, or by codes of other origins. */
  public void checkSame(boolean assumeSame) {
    Map<List<String>, String> byNames = new LinkedHashMap<>();
    Map<Integer, Origins> byPosition = new LinkedHashMap<>();
    holders.forEach(
        (by, holder) -> {
          byNames.putIfAbsent(by.stream().map(GroupColumn::column).toList(), holder);
          for (int position = 0; position < by.size(); position++) {
            NamedMark origin =
                by.get(position)
                    .mark()
                    .map(text -> new NamedMark("", Mark.parse(text)))
                    .orElse(null);
            byPosition.computeIfAbsent(position, _ -> new Origins("groups")).add(origin, holder);
          }
        });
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
              .map(by -> by.getValue() + " is grouped by " + Columns.list(by.getKey()))
              .toList();
      Origins.needWord(assumeSame, String.join(", and ", two) + ". Count each grouping by itself.");
    }
    byPosition.values().forEach(origins -> origins.merge(assumeSame));
  }
}
