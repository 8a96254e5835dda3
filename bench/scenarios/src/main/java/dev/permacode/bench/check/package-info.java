/**
 * Checks every answer of a benchmark, with no code of the product. The {@link Ledger} remembers the
 * first code that each id was given, and {@link Outputs} holds each later output against it.
 */
package dev.permacode.bench.check;
