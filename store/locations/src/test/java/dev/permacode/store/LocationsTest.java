package dev.permacode.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LocationsTest {
  @ParameterizedTest
  @ValueSource(strings = {"gs://b/k", "hdfs:///k", "file:///tmp", "s3:/b", "dbfs:/k", "jdbc:x://h"})
  void aUrlIsNoLocalFolder(String text) {
    assertThatThrownBy(() -> Locations.of(text)).hasMessageContaining(text + " is a URL");
  }

  @ParameterizedTest
  @ValueSource(strings = {"./s3://b", "/s3://b", "in/page=http://a", "12:00/a", "t=12:/a", "a:b"})
  void aColonAloneMakesNoUrl(String text) {
    assertThat(Locations.of(text)).isEqualTo(new LocalFile(Path.of(text)));
  }
}
