package dev.permacode.pipeline.folders.manifest;

import dev.permacode.formats.bitmap.Bitmap;
import dev.permacode.formats.bitmap.BitmapFormat;
import dev.permacode.store.Location;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A group that a rerun no longer has stays as an empty bitmap, which no manifest lists. Readers
 * pass over any such file in an output, and writers may replace it, since it holds no member.
 */
public final class VanishedGroups {
  private VanishedGroups() {}

  /** In the format that the name's ending gives. */
  public static byte[] emptyBitmap(String name) {
    return Objects.requireNonNull(BitmapFormat.of(name)).write(Bitmap.of());
  }

  /** The size tells, since in each format a bitmap with a member is longer. */
  public static boolean isEmptyBitmap(String name, Location.@Nullable Status status) {
    return BitmapFormat.of(name) != null
        && status != null
        && status.kind() == Location.Kind.FILE
        && status.sizeBytes() == emptyBitmap(name).length;
  }
}
