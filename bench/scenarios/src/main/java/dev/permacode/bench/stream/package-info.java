/**
 * Many producers that call on a timetable, for {@code bin/bench streams}. {@link
 * dev.permacode.bench.stream.Timetable} says what each call has and when it is due, and {@link
 * dev.permacode.bench.stream.Produce} is one process of producers.
 */
package dev.permacode.bench.stream;
