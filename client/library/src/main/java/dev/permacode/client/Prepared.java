package dev.permacode.client;

/**
 * What a load would do if it committed now. The counts of rows are this writer's.
 *
 * @param version the one that it would be, or is if its id has committed
 * @param size the highest code in that version
 */
public record Prepared(long version, long rows, long nulls, long invalid, long added, long size) {}
