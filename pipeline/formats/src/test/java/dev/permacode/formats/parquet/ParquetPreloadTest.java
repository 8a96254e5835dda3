package dev.permacode.formats.parquet;

import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.api.Test;

class ParquetPreloadTest {
  /** The command runs it in the background, where a failure would only make loads slower. */
  @Test
  void itsMadeUpPagesAreSound() {
    assertThatCode(ParquetPreload::run).doesNotThrowAnyException();
  }
}
