/**
 * The made-up clock, threads, {@link Network} and {@link Drive} of a simulation. Nothing here knows
 * of dictionaries. Start at {@link World}.
 */
package dev.permacode.simulator.world;
