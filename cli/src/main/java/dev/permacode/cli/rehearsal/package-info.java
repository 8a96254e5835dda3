/**
 * Gets a node's or a worker's code compiled before its first load, by loading made-up ids into a
 * cluster that exists only in the process's memory. {@link dev.permacode.cli.rehearsal.Rehearsal}
 * decides when that begins and ends; start there. See journal/fleet-hour.md.
 */
package dev.permacode.cli.rehearsal;
