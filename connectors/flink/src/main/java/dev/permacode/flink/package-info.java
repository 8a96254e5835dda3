/**
 * The Flink connector, which gives a stream's ids their codes. {@link
 * dev.permacode.flink.AssignCodes} is for the DataStream API, and {@link
 * dev.permacode.flink.AssignFunction} for SQL. {@link dev.permacode.flink.EncodeIds} is a whole
 * job.
 *
 * <p>An id that is replayed after a failure gets the code that it had, so nothing has to be rolled
 * back. What must be kept is the mark: a job fails rather than mix two dictionaries' codes.
 */
package dev.permacode.flink;
