package dev.permacode.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.apache.spark.SparkConf;
import org.junit.jupiter.api.Test;

/** For a cluster with a credential, on a Spark that does not encrypt. */
class SettingChecks extends Checks {
  @Test
  void theKeyIsNotSentUnencryptedUnlessASettingSaysSo() {
    spark.conf().set("spark.permacode.sendKeyUnencrypted", false);

    assertThatThrownBy(this::users)
        .hasMessageContainingAll("spark.network.crypto.enabled", "sendKeyUnencrypted");
  }

  @Test
  void sparkEncryptsOnlyIfItAuthenticatesAndOneProcessSendsNothing() {
    SparkConf settings =
        new SparkConf(false).setMaster("yarn").set("spark.network.crypto.enabled", "true");

    assertThatThrownBy(() -> Target.requireEncryption(settings)).hasMessageContaining("key");
    Target.requireEncryption(settings.set("spark.authenticate", "true"));
    Target.requireEncryption(new SparkConf(false).setMaster("local[*]"));
  }

  @Test
  void aTimeoutKeepsItsMilliseconds() {
    assertThat(Target.timeout("500ms")).isEqualTo(Duration.ofMillis(500));
    assertThat(Target.timeout("90")).isEqualTo(Duration.ofSeconds(90));
    assertThatThrownBy(() -> Target.timeout("0s")).hasMessageContaining("1ms or more");
  }
}
