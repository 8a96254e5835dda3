package dev.permacode.core.protocol;

/** A committed version: its number, its highest code, and the digest of its record. */
public record Head(long version, long size, long digest) {}
