package dev.permacode.records;

import dev.permacode.core.wire.Tag;

/** When a backup of the dictionary last finished, in milliseconds since 1970. */
public record LastBackup(@Tag(1) long dictionary, @Tag(2) long timeMillis) {}
