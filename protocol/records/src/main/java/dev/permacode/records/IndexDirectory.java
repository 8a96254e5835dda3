package dev.permacode.records;

import dev.permacode.core.wire.Tag;
import java.util.List;
import java.util.Optional;

/** The end of an index file, which says where its runs are, or which level it is the outline of. */
public record IndexDirectory(
    @Tag(1) long dictionary,
    @Tag(2) int shards,
    @Tag(3) List<Entry> entries,
    @Tag(value = 901, since = 6) Optional<StoredLevel> level) {

  public record Entry(@Tag(1) StoredRun run, @Tag(2) long position) {}
}
