package dev.permacode.iceberg.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.store.Locations;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableNameTest {
  @Test
  void namespacesNestAndBackquotesKeepDots() {
    assertThat(TableName.parse("ICEBERG://lake/ads.events/"))
        .isEqualTo(new TableName("lake", TableIdentifier.of("ads", "events")));
    String text = "iceberg://my-lake/eu.données.`v1.2 b`";
    assertThat(TableName.parse(text))
        .isEqualTo(new TableName("my-lake", TableIdentifier.of("eu", "données", "v1.2 b")))
        .hasToString(text);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "iceberg:/lake/ads.events",
        "iceberg://lake.ads.events",
        "iceberg://lake/events",
        "iceberg://lake/ads/events",
        "iceberg://lake/ads..events",
        "iceberg:///ads.events",
        "iceberg://lake/ads.events?token=hunter2",
        "iceberg://me:hunter2@host/ads.events"
      })
  void aMisspelledNameIsNoPathAndGetsTheForm(String text) {
    assertThat(Locations.namesATable(text)).isTrue();
    assertThatThrownBy(() -> TableName.parse(text))
        .hasMessageContaining("iceberg://CATALOG/NAMESPACE.TABLE")
        .hasMessageNotContaining("hunter2");
  }

  @Test
  void pathsAreNotTables() {
    assertThat(Locations.namesATable("iceberg/events")).isFalse();
    assertThat(Locations.namesATable("s3://iceberg:/events")).isFalse();
  }
}
