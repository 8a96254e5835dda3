package dev.permacode.pipeline.folders.manifest;

import dev.permacode.formats.Formats;
import dev.permacode.pipeline.dataset.Job;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Whose files a run writes, and which revision of them. A retry has the same one.
 *
 * @param id empty for all runs that were given none
 * @param number from 1
 */
public record Revision(String id, long number) {
  /** Leaves room to count on from any number that a user gives. */
  public static final long MOST = 999_999_999_999_999L;

  private static final Pattern NUMBERED = Pattern.compile("(?s).*\\.r[0-9]+");

  /** Stands for the id in the names of files, where the id itself may not be safe. */
  public String idDigest() {
    return Job.digest(List.of(id));
  }

  /** A dictionary commits an id once, so each revision has its own. */
  public String loadId() {
    return number == 1 ? id : id + "@" + number;
  }

  /** The name that {@link #nameFor} makes this one of. Any other stays as it is. */
  public static String nameBefore(String name) {
    String stem = Formats.stem(name);
    return isNumbered(stem)
        ? stem.substring(0, stem.lastIndexOf('.')) + name.substring(stem.length())
        : name;
  }

  private static boolean isNumbered(String stem) {
    return stem.contains(".r") && NUMBERED.matcher(stem).matches();
  }

  /** No two revisions share a name, so a deletion that stalls can't hit a newer file. */
  public String nameFor(String name) {
    String stem = Formats.stem(name);
    return number == 1 && !isNumbered(stem)
        ? name
        : stem + ".r" + number + name.substring(stem.length());
  }
}
