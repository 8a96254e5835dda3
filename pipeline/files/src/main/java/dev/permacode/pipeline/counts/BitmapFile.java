package dev.permacode.pipeline.counts;

import dev.permacode.formats.Source;
import dev.permacode.formats.bitmap.Bitmap;
import dev.permacode.formats.bitmap.BitmapFormat;
import dev.permacode.formats.bitmap.RunningUnion;
import dev.permacode.pipeline.columns.SoleDictionary;
import dev.permacode.store.Location;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What is kept of a file that has been checked, until it is counted. There may be millions, so they
 * share their folders and names.
 *
 * @param label what to call it, if not by its place
 */
record BitmapFile(
    Location folder, String name, @Nullable String label, long bytes, long fingerprint) {
  Bitmap read(SoleDictionary dictionary) {
    Source source = source();
    Bitmap bitmap = BitmapFormat.read(source);
    checkUnchanged(source);
    dictionary.add(bitmap.dictionary(), source.name());
    return bitmap;
  }

  long count() {
    Source source = source();
    long count = BitmapFormat.count(source);
    checkUnchanged(source);
    return count;
  }

  void addInPieces(RunningUnion union, SoleDictionary dictionary) {
    Source source = source();
    BitmapFormat.readInPieces(
        source,
        piece -> {
          dictionary.add(piece.dictionary(), source.name());
          union.add(List.of(piece));
        });
    checkUnchanged(source);
  }

  private Source source() {
    Location location = folder.resolve(name);
    return new Source(location, label == null ? location.toString() : label);
  }

  private void checkUnchanged(Source source) {
    if (source.fingerprint() != fingerprint) {
      throw source.changed();
    }
  }
}
