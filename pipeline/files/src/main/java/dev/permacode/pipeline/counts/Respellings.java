package dev.permacode.pipeline.counts;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.bitmap.BitmapFormat;
import dev.permacode.pipeline.folders.input.Globs;
import dev.permacode.pipeline.folders.input.Selection;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Refuses a glob of one group's bitmaps that misses a day which spells the group otherwise. */
public final class Respellings {
  private final Synonyms synonyms;

  /** Most days have the same names. */
  private final Map<String, List<String>> meanings = new HashMap<>();

  private Respellings(Synonyms synonyms) {
    this.synonyms = synonyms;
  }

  public static void checkNoneMissed(Selection selection, Synonyms synonyms) throws IOException {
    if (synonyms != Synonyms.BYTES) {
      Globs.forEachFolder(
          selection,
          path -> BitmapFormat.of(path.name()) != null,
          new Respellings(synonyms)::check);
    }
  }

  private void check(Location folder, Set<String> leftOut, Set<String> lacking) {
    if (leftOut.isEmpty() || lacking.isEmpty()) {
      return;
    }
    Map<String, String> wanted = new HashMap<>();
    lacking.forEach(name -> meaningsOf(name).forEach(meaning -> wanted.put(meaning, name)));
    for (String name : leftOut) {
      for (String meaning : meaningsOf(name)) {
        String given = wanted.get(meaning);
        if (given != null && !BitmapFormat.stem(given).equals(BitmapFormat.stem(name))) {
          throw PermacodeException.invalid(
              "%s may be the group of %s in another spelling. Add it to the PATHs, or leave it out with --as bytes."
                  .formatted(folder.resolve(name), given));
        }
      }
    }
  }

  private List<String> meaningsOf(String file) {
    return BitmapFormat.of(file) == null
        ? List.of()
        : meanings.computeIfAbsent(BitmapFormat.stem(file), synonyms::meaningsOf);
  }
}
