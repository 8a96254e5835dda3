package dev.permacode.bench.data;

/** What a file has beside its ids, and how it stores them. */
public enum Table {
  IDS_ALONE,
  /** Parquet with ten other columns, in Zstandard. */
  WIDE_ZSTD,
  /** Parquet with ten other columns, and a dictionary page for all of a row group's ids. */
  WIDE_DICTIONARY,
  /** Text with each row's place in a second column, since DuckDB can't number such rows. */
  WITH_PLACES
}
