package dev.permacode.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.strings.Strings;
import java.util.List;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.Test;

/** A dictionary is renamed while an application runs. */
class NameChecks extends Checks {
  private final Dataset<Row> ann = spark.sql("SELECT 'ann' AS id");
  private final String newName = "was-" + plain.name();

  private long codeOfAnn(SparkSnapshot version) {
    return version.encode(ann, "id").first().<Long>getAs("id_code");
  }

  @Test
  void aSnapshotGoesOnAndItsDictionaryDoesNotFollow() {
    plain.load(Strings.of(List.of("ann")));
    SparkDictionary users = users();
    SparkSnapshot before = users.latest();

    client.rename(plain.name(), newName);
    client.create(plain.name());

    assertThat(codeOfAnn(before)).isEqualTo(1);
    assertThatThrownBy(() -> users.load(ann, "id")).hasMessageContaining("now named");
  }

  @Test
  void itOpensUnderItsNewName() {
    users().loadValues(ann, "id", "first");

    client.rename(plain.name(), newName);

    assertThat(codeOfAnn(SparkDictionary.open(spark, newName).latest())).isEqualTo(1);
  }
}
