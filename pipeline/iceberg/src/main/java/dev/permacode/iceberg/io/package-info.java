/**
 * Iceberg's files over {@link dev.permacode.store.Location}, so that tables need neither Hadoop nor
 * Iceberg's own S3 code. Start at {@link dev.permacode.iceberg.io.LocationFileIO}.
 */
package dev.permacode.iceberg.io;
