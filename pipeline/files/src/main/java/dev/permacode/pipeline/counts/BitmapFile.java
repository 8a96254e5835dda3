package dev.permacode.pipeline.counts;

import dev.permacode.formats.Source;
import dev.permacode.formats.bitmap.Bitmap;
import dev.permacode.formats.bitmap.BitmapFormat;
import dev.permacode.formats.store.Location;
import org.jspecify.annotations.Nullable;

/**
 * What is kept of a file that has been checked, until it is counted. There may be millions, so they
 * share their folders and names.
 *
 * @param label what to call it, if not by its place
 */
record BitmapFile(
    Location folder, String name, @Nullable String label, long bytes, long fingerprint) {
  Bitmap read() {
    Location location = folder.resolve(name);
    Source source = new Source(location, label == null ? location.toString() : label);
    Bitmap bitmap = BitmapFormat.read(source);
    if (source.fingerprint() != fingerprint) {
      throw source.changed();
    }
    return bitmap;
  }
}
