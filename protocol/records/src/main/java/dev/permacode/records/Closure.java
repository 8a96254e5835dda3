package dev.permacode.records;

import dev.permacode.core.wire.Tag;

/**
 * Says that a dictionary takes no loads until an operator resumes it.
 *
 * @param evidence sentences for people: why, and how to undo it without loss
 * @param highestCode the highest that is known to have been given out, or 0
 */
public record Closure(@Tag(1) long dictionary, @Tag(2) String evidence, @Tag(3) long highestCode) {}
