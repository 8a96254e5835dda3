/**
 * The only ways in which protocol code reaches the outside: {@link Scheduler} for time, chance and
 * threads, {@link Transport} for the network, and {@link Disk} for files. The simulator replaces
 * those three, and so runs the real code under one seed.
 *
 * <p>{@link Budget}, {@link Permits} and {@link Spool} bound memory (R12).
 */
package dev.permacode.core.env;
