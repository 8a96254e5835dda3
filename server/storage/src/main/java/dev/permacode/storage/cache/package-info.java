/**
 * The one {@link Cache} outside the heap through which strings and indexes are read. A {@link
 * ReadPlan} joins neighbouring reads as far as the {@link DiskRates} make that pay, and the {@link
 * DiskQueue} orders them by priority.
 */
package dev.permacode.storage.cache;
