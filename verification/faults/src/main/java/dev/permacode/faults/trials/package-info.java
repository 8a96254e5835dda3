/**
 * The scripts of faults. A {@link Trial} is one cluster's life, under the random faults of the
 * {@link Nemesis} or one of the {@link Scenarios}.
 */
package dev.permacode.faults.trials;
