/** An example of a Flink job that gives a stream's ids their codes. Start at {@link EncodeIds}. */
package dev.permacode.flink;
