package dev.permacode.pipeline.input;

import dev.permacode.formats.store.Location;
import dev.permacode.pipeline.manifest.Claim;
import dev.permacode.pipeline.manifest.Sought;
import java.io.IOException;
import java.nio.file.FileSystemException;

/** Tells an input that is late from a PATH that was mistyped: only the first ever arrives. */
public final class Arrivals {
  private Arrivals() {}

  /** Whether there is no file at or below it that may be, or may become, data. */
  public static boolean holdsNothing(Location path) throws IOException {
    Location.Status status = path.status();
    if (status == null || status.kind() != Location.Kind.FOLDER) {
      return status == null;
    }
    for (String name : path.names()) {
      if (!FileNames.isLeftover(name) && !holdsNothing(path.resolve(name))) {
        return false;
      }
    }
    return true;
  }

  /** Whether readers of the folder must wait for the claim's job. */
  static boolean isAwaited(Location folder, Claim claim) throws IOException {
    Sought sought = claim.sought().filter(Sought::passedOver).orElse(null);
    if (sought == null) {
      return true;
    }
    for (String path : sought.absent()) {
      try {
        if (!holdsNothing(folder.resolve(path))) {
          return true;
        }
      } catch (FileSystemException notThisUsers) {
        // Nothing shows that it has come.
      }
    }
    return false;
  }
}
