package dev.permacode.core.protocol;

import dev.permacode.core.wire.Tag;

/** A committed version: its number, its highest code, and the digest of its record. */
public record Head(@Tag(1) long version, @Tag(2) long size, @Tag(3) long digest) {}
