package dev.permacode.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.values.Fraction;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.ValueKind;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RuleTextTest {
  @Test
  void itIsWhatAShellWouldPassToAlter() {
    Rule rule =
        Rule.DEFAULT
            .withKind(ValueKind.UUID)
            .withNulls(List.of("it's $HOME", "", "-"))
            .withMaxInvalid(Fraction.parse("0.015"))
            .withMaxNew(1000);

    assertThat(RuleText.of(Rule.DEFAULT)).isEmpty();
    assertThat(RuleText.of(rule))
        .isEqualTo(
            "--as uuid --max-invalid 1.5% --max-new 1000 --null='' --null='-' --null='it'\\''s $HOME'");
  }

  @Test
  void manyNullsAreShortAndStillTellRulesApart() {
    List<String> nulls = IntStream.range(0, 1000).mapToObj("null-%d"::formatted).toList();
    String text = RuleText.of(Rule.DEFAULT.withNulls(nulls.subList(0, 999)));

    assertThat(text).hasSizeLessThan(100);
    assertThat(RuleText.of(Rule.DEFAULT.withNulls(nulls.subList(0, 999).reversed())))
        .isEqualTo(text);
    assertThat(RuleText.of(Rule.DEFAULT.withNulls(nulls.subList(1, 1000)))).isNotEqualTo(text);
  }
}
