/**
 * The promises as invariants, each a {@link Check} that watches a whole simulation. {@link Checks}
 * lists them.
 */
package dev.permacode.simulator.checks;
