/**
 * The SQL functions on bitmaps of codes, written once for Spark and Trino. {@link Bitmaps} has
 * those of single cells, and {@link RunningSet} is an aggregate's state.
 */
package dev.permacode.sql;
