package dev.permacode.iceberg.mirror;

import static org.apache.iceberg.SnapshotRef.MAIN_BRANCH;

import dev.permacode.client.tables.Stamp;
import dev.permacode.client.tables.TableMark;
import dev.permacode.iceberg.catalog.PinnedTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a run holds on to from step to step: its source's snapshot, and its dictionaries' versions
 * and last erasures. If each step took the newest, a busy source or dictionary could outdate the
 * steps before it, and the run would never end.
 */
final class Footing {
  private @Nullable List<Object> ofTarget;
  private @Nullable PinnedTable source;
  private @Nullable TableMark mark;
  private List<Long> erasures = List.of();

  /**
   * Lets go if the target has been published or reshaped since the last step. That may have been
   * from a newer source, which this run must not undo.
   */
  void noteTarget(MirroredTable target) {
    var metadata = target.table().metadata();
    List<Object> now =
        List.of(
            metadata.uuid(),
            target.idOf(MAIN_BRANCH),
            metadata.currentSchemaId(),
            metadata.defaultSpecId());
    if (!now.equals(ofTarget)) {
      letGo();
    }
    ofTarget = now;
  }

  void letGo() {
    source = null;
    mark = null;
  }

  /**
   * The source as this run first saw it, with the keys of a fresh load, since vended ones expire.
   */
  PinnedTable sourceGiven(PinnedTable fresh) {
    boolean isSame = source != null && source.metadata().uuid().equals(fresh.metadata().uuid());
    source = isSame && source != null ? source.withKeysOf(fresh) : fresh;
    return source;
  }

  /** Tells the stamps of files that are good enough for this run. */
  Predicate<Stamp> currentStamps(View<?> view) {
    TableMark now = view.mark();
    if (mark == null || now.hasLost(mark)) {
      mark = now;
      erasures = view.lastErasures();
    }
    List<Long> atStart = mark.versions();
    List<Long> lastErasures = erasures;
    Map<Stamp, Boolean> isSound = new HashMap<>();
    return stamp ->
        isSound.computeIfAbsent(stamp, _ -> !now.hasLost(stamp) && !stamp.isBefore(lastErasures))
            && !(stamp.hasMisses() && (!view.allowsMisses() || stamp.isBefore(atStart)));
  }

  /** Those that every file which passes {@link #currentStamps} has taken in. */
  List<Long> erasures() {
    return erasures;
  }
}
