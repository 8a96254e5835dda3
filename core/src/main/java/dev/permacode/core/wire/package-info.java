/**
 * Turns records into Protocol Buffers and back, by their {@link Tag}s. Start at {@link Codec}.
 * {@link FormatLevel} says which parts a cluster may use.
 */
package dev.permacode.core.wire;
