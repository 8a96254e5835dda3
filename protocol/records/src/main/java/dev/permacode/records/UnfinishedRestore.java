package dev.permacode.records;

import dev.permacode.core.wire.Tag;
import java.util.Optional;

/**
 * A dictionary that is being filled from a backup, up to the target.
 *
 * @param lastWhole the target of its last restore that finished, if one has
 */
public record UnfinishedRestore(
    @Tag(1) long dictionary,
    @Tag(2) StoredHead target,
    @Tag(value = 832, since = 6) Optional<StoredHead> lastWhole) {}
