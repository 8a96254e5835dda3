package dev.permacode.pipeline.counts;

import dev.permacode.client.Mark;
import dev.permacode.formats.Columns;
import dev.permacode.pipeline.columns.Origins;
import dev.permacode.pipeline.input.InputFile;
import dev.permacode.pipeline.manifest.GroupColumn;
import dev.permacode.pipeline.manifest.Origin;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Tells whether files of one name, from several jobs, are of one group. */
public final class Groupings {
  private final Map<List<GroupColumn>, String> holders = new LinkedHashMap<>();

  /**
   * A job that did not group shares no name with one that did, and an earlier release's can't say.
   */
  public void add(List<InputFile> bitmaps) {
    for (InputFile file : bitmaps) {
      if (file.listed() != null) {
        file.listed()
            .account()
            .job()
            .by()
            .filter(by -> !by.isEmpty())
            .ifPresent(by -> holders.putIfAbsent(by, file.source().name()));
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
            Origin origin =
                by.get(position).mark().map(text -> new Origin("", Mark.parse(text))).orElse(null);
            byPosition.computeIfAbsent(position, _ -> new Origins("groups")).add(origin, holder);
          }
        });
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
