package dev.permacode.core.protocol;

import dev.permacode.core.wire.Tag;
import java.util.List;
import java.util.Locale;

/**
 * One of a cluster's dictionaries.
 *
 * @param id as in its {@link DictionarySpec}
 * @param identity as in its marks
 * @param formerNames oldest first
 * @param size its highest code
 * @param changedMillis when its newest version was committed, since 1970; or 0 if that is unknown
 * @param backedUpMillis when its last backup finished, or 0
 */
public record DictionaryInfo(
    @Tag(1) long id,
    @Tag(2) String name,
    @Tag(3) String identity,
    @Tag(4) List<String> formerNames,
    @Tag(5) State state,
    @Tag(6) long version,
    @Tag(7) long size,
    @Tag(8) long strings,
    @Tag(9) long changedMillis,
    @Tag(10) int shards,
    @Tag(11) int replicas,
    @Tag(12) long backedUpMillis) {
  public enum State {
    @Tag(0)
    OPEN,
    /** Loads wait for a resume, after an import, a restore or a hold. */
    @Tag(1)
    HELD,
    /** It may have lost versions. */
    @Tag(2)
    STOPPED,
    /** It can be neither read nor loaded until its restore has finished. */
    @Tag(3)
    RESTORING,

    /** A restore is adding later versions. It serves the last that it had whole. */
    @Tag(value = 832, since = 6)
    CATCHING_UP;

    /** Whether it waits for a restore to finish. */
    public boolean isUnfinished() {
      return this == RESTORING || this == CATCHING_UP;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }
}
