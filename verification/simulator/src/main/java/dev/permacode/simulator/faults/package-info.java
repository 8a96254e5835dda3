/**
 * Plans a storm's faults ({@link Nemesis}) and carries them out ({@link Injector}). {@link
 * Ambushes} wait for a chosen step of the protocol.
 */
package dev.permacode.simulator.faults;
