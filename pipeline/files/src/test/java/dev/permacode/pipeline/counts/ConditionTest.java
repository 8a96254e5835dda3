package dev.permacode.pipeline.counts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ConditionTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "d>=1 and d<=2",
        "c='de' OR c='fr'",
        "d>1&&d<3",
        "c=de and (d = 1 or d = 2)",
        "c=de,d=1",
        "c=de;d=1",
        "c=de d=1",
        "c=de|fr",
        "c=de or fr",
        "c=de,fr",
        "c='de','fr'",
        "c=(de)",
        "c=d*",
        "c=d%",
        "c=de and d is not null",
        "c='de' and \"d\"='1'",
        "c='de",
        "c in (de fr)",
        "c in (de) and d in (1)",
        "c in ('de, fr)",
        "c=‘de’"
      })
  void anUnquotedValueIsOnePlainToken(String text) {
    assertThatThrownBy(() -> Condition.parse(text)).hasMessageContaining("one condition");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "c=",
        "c=null",
        "c=NULL",
        "c=@null",
        "c=@empty",
        "c in ()",
        "c in (de,)",
        "c in (de, null)"
      })
  void aMissingValueIsNotTakenForText(String text) {
    assertThatThrownBy(() -> Condition.parse(text)).hasMessageMatching(".*(quotes|'').*");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"de", "-1.5e+3", "2026-01-05T07:00:00Z", "a@b.example", "/shop", "München"})
  void aPlainTokenNeedsNoQuotes(String value) {
    assertThat(Condition.parse("c = " + value).values()).containsExactly(value);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Trinidad and Tobago", "/shop?a=1&b=2", "O'Brien \"Jr\"", "null", ""})
  void anyValueMayBeInQuotes(String value) {
    for (String quote : List.of("'", "\"")) {
      String quoted = quote + value.replace(quote, quote + quote) + quote;
      assertThat(Condition.parse("c=" + quoted).values()).containsExactly(value);
      assertThat(Condition.parse("c NOT IN (x," + quoted + " , y)"))
          .isEqualTo(new Condition("c", "!=", List.of("x", value, "y")));
    }
  }
}
