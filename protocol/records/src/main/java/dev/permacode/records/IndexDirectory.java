package dev.permacode.records;

import dev.permacode.core.wire.Tag;
import java.util.List;

/** The end of an index file, which says where its runs are. */
public record IndexDirectory(
    @Tag(1) long dictionary, @Tag(2) int shards, @Tag(3) List<Entry> entries) {

  public record Entry(@Tag(1) StoredRun run, @Tag(2) long position) {}
}
