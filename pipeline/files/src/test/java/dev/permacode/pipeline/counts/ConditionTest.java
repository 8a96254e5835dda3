package dev.permacode.pipeline.counts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ConditionTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"d>=1 and d<=2", "c='de' OR c='fr'", "d>1&&d<3", "c=de and (d = 1 or d = 2)"})
  void severalInOneAreRefused(String text) {
    assertThatThrownBy(() -> Condition.parse(text)).hasMessageContaining("one condition");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Trinidad and Tobago", "/shop?a=1&b=2", "Home > Shoes", "'x and y=1'"})
  void aValueMayHaveSuchWords(String value) {
    assertThat(Condition.parse("c=" + value).value()).isEqualTo(value.replace("'", ""));
  }
}
