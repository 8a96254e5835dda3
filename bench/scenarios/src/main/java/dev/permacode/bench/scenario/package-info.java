/**
 * One class for each subcommand of {@code bin/bench}. {@link Hourly} is the standard hour, and the
 * best one to read first.
 */
package dev.permacode.bench.scenario;
