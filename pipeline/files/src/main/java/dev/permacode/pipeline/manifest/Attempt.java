package dev.permacode.pipeline.manifest;

import dev.permacode.store.Location;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * What tells one run from others of the same command.
 *
 * @param overwrites whether it was given {@code --overwrite}
 * @param stamps a digest of each input's size and time of change, once a run with no id has listed
 *     them
 */
public record Attempt(boolean overwrites, Set<String> stamps) {
  static final Attempt PLAIN = new Attempt(false, Set.of());
  private static final int DIGITS = 16;

  public Attempt {
    stamps = new TreeSet<>(stamps);
  }

  Attempt over(Collection<Location> files) throws IOException {
    Set<String> found = new TreeSet<>();
    for (Location file : files) {
      Location.Status status = file.status();
      if (status == null) {
        // It is still arriving under another name, so no retry could have the same stamps.
        return new Attempt(overwrites, Set.of());
      }
      String stamp = status.sizeBytes() + " " + status.changed();
      found.add(Job.digest(List.of(stamp)).substring(0, DIGITS));
    }
    return new Attempt(overwrites, found);
  }
}
