package dev.permacode.server.witness;

import dev.permacode.consensus.Consensus;
import dev.permacode.server.catalog.Catalog;
import java.util.Map;
import java.util.TreeMap;

/**
 * The versions that a voter may have shown on the witness's word alone, before its catalog had
 * noted them as confirmed. The leader may not know that its write of one has landed. So the voter's
 * answers say that it is ahead, and the leader then calls no earlier version the latest.
 */
public final class ShownAhead {
  private final Catalog catalog;
  private final Consensus consensus;

  /** By dictionary. */
  private final Map<Long, Long> shown = new TreeMap<>();

  /** By dictionary, the most that an earlier process of this voter can have shown. */
  private final Map<Long, Long> beforeTheStart = new TreeMap<>();

  private boolean hasLookedBack;

  public ShownAhead(Catalog catalog, Consensus consensus) {
    this.catalog = catalog;
    this.consensus = consensus;
  }

  /** Comes before the reader is answered. */
  public void add(long dictionary, long version) {
    synchronized (this) {
      shown.merge(dictionary, version, Math::max);
      consensus.noteAhead(true);
    }
    consensus.awaitSaved();
  }

  /** By dictionary, the catalog's last version that the witness has. Nobody has shown more. */
  synchronized void limitTo(Map<Long, Long> witnessed) {
    beforeTheStart.replaceAll((id, most) -> Math.min(most, witnessed.getOrDefault(id, most)));
  }

  /** Forgets what the catalog has noted since. */
  public synchronized void update() {
    if (!consensus.isAhead() || !consensus.rejoined()) {
      return;
    } else if (!hasLookedBack) {
      hasLookedBack = true;
      catalog.progress().forEach(it -> beforeTheStart.put(it.dictionary(), it.head().version()));
    }
    shown.entrySet().removeIf(this::isNoted);
    beforeTheStart.entrySet().removeIf(this::isNoted);
    consensus.noteAhead(!shown.isEmpty() || !beforeTheStart.isEmpty());
  }

  /** A stopped dictionary has no latest version, and its resume comes after all of these. */
  private boolean isNoted(Map.Entry<Long, Long> version) {
    return !catalog.isUnconfirmed(version.getKey(), version.getValue())
        || catalog.state(version.getKey()).isStopped();
  }
}
