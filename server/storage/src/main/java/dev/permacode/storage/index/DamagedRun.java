package dev.permacode.storage.index;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A run or an outline can't be used, and nor can anything else in its file. No string is lost by
 * that: its user drops it, and builds another.
 */
public final class DamagedRun extends RuntimeException {

  private static final long serialVersionUID = 1;

  private final transient @Nullable IndexRun run;
  private final transient @Nullable IndexFile file;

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
