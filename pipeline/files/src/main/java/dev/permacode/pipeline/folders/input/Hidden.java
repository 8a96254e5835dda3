package dev.permacode.pipeline.folders.input;

import dev.permacode.core.PermacodeException;
import dev.permacode.store.Location;

/** What to do with data whose file or folder name starts with a dot or an underscore. */
public enum Hidden {
  REFUSE,
  SKIP,
  READ;

  static PermacodeException refusal(Location file) {
    return PermacodeException.invalid(
        file
            + " may be data, but its name or its folder's starts with . or _, and many readers pass"
            + " over those. If a job is still writing it, wait for that. Otherwise say what to do,"
            + " with --hidden read or --hidden skip.");
  }
}
