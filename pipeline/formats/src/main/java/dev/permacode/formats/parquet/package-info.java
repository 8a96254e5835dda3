/**
 * Parquet, read and written page by page, because the usual libraries take two to three times the
 * processor time. Other columns' chunks are copied without being decoded.
 *
 * <p>{@link Footer} checks a file's metadata, {@link ColumnReader} reads a column, and {@link
 * ParquetRewrite} writes the copy.
 */
package dev.permacode.formats.parquet;
