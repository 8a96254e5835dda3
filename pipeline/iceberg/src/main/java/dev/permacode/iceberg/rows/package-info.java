/**
 * A table's data files as a dataset, so that the tasks which move folders' rows move a table's too.
 * {@link dev.permacode.iceberg.rows.TableInputs} is the source, and {@link
 * dev.permacode.iceberg.rows.UnitOutlet} the outlet. Plain Parquet files are read as they are.
 * {@link dev.permacode.iceberg.rows.LiveRows} turns any other into one first.
 */
package dev.permacode.iceberg.rows;
