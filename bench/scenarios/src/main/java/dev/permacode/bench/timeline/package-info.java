/**
 * Where a load's time goes. {@link MachineWatch} records one machine during one load, as a {@link
 * MachineRecord} that knows nothing of the others. {@link HourRecord} holds all of a load's
 * records, and reads and writes them as files. {@link HourAccount} and {@link HardwareLimit} work
 * the figures out from records alone, and {@link TimeTable} prints them.
 *
 * <p>journal/where-the-time-goes.md explains the method.
 */
package dev.permacode.bench.timeline;
