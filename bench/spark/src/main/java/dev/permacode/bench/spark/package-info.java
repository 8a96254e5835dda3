/**
 * The Spark side of {@code bin/bench spark}. {@link Application} times the connector against {@link
 * PlainSpark}, which does the same load with joins alone.
 */
package dev.permacode.bench.spark;
