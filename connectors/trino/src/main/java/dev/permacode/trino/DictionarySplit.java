package dev.permacode.trino;

import io.trino.spi.connector.ConnectorSplit;

/** Some of a scan's codes, by their ranks in the version. A lookup of keys has just one split. */
public record DictionarySplit(long from, long to) implements ConnectorSplit {
  @Override
  public long getRetainedSizeInBytes() {
    return 4L * Long.BYTES;
  }
}
