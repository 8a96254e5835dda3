/**
 * The entry points of {@code bin/bench}. {@link Bench} runs a scenario on one machine. {@link
 * Generate}, {@link Check}, {@link Read} and {@link Tally} are the steps of an hour that is spread
 * over many.
 */
package dev.permacode.bench;
