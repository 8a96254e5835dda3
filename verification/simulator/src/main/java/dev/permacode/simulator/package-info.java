/**
 * Runs the real nodes and clients on one thread under one seed, so that any failure can be
 * replayed. A {@link Simulation} is one seed's storms, and a {@link Sweep} repeats a calm script
 * with each mishap in turn.
 */
package dev.permacode.simulator;
