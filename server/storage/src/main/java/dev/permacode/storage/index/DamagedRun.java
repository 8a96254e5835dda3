package dev.permacode.storage.index;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A run can't be used, or nothing in a file can. No string is lost by that: its user drops what is
 * damaged, and builds it again.
 */
public final class DamagedRun extends RuntimeException {

  private static final long serialVersionUID = 1;

  private final transient @Nullable IndexRun run;
  private final transient @Nullable IndexFile file;

  /** The file is given only if all of it is lost. */
  DamagedRun(@Nullable IndexRun run, @Nullable IndexFile file, String message) {
    super(message);
    this.run = run;
    this.file = file;
  }

  public boolean concerns(IndexRun other) {
    return other.equals(run) || (file != null && other.file().equals(Optional.of(file)));
  }

  public boolean concerns(LevelOutline outline) {
    return outline.file().equals(file);
  }
}
