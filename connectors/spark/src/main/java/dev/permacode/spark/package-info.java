/**
 * The Spark connector. {@link SparkDictionary} and {@link SparkSnapshot} are its API, and {@link
 * SqlFunctions} has the same for SQL.
 *
 * <p>A {@link FrameLoad} is one load, whose rows the executors send straight to the nodes. Columns
 * of codes carry {@link Marks}, so that two dictionaries' codes are never merged.
 */
package dev.permacode.spark;
