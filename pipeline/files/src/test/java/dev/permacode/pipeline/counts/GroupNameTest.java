package dev.permacode.pipeline.counts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class GroupNameTest {
  private static String stem(String name) {
    return GroupName.stem(name.getBytes(UTF_8));
  }

  /** Kept bitmaps are merged by these names, so none of them may change. */
  @ParameterizedTest
  @CsvSource({
    "spring-sale_2.0, spring-sale_2.0, spring-sale_2.0",
    "US, US@3, US",
    "Spring Sale, Spring%20Sale@81, Spring Sale",
    "../x, %2E.%2Fx, ../x",
    "_SUCCESS, %5FSUCCESS@fe, _SUCCESS",
    "nul, %6Eul, nul",
    "é+, %C3%A9%2B, é+",
    "'', @empty, @empty",
    "@null, %40null, %40null",
    "'a\tb\\\033', a%09b%5C%1B, a\\tb\\\\\\x1b",
  })
  void namesAreSpeltAsDocumented(String name, String stem, String label) {
    assertThat(stem(name)).isEqualTo(stem);
    assertThat(GroupName.text(stem)).isEqualTo(name);
    assertThat(GroupName.label(stem)).isEqualTo(label);
  }

  @Test
  void aLongNameEndsInItsDigest() {
    assertThat(stem("x".repeat(240))).isEqualTo("x".repeat(240));
    assertThat(stem("a".repeat(1_000_000)))
        .isEqualTo(
            "a".repeat(160) + "@@cdc76e5c9914fb9281a1c7e284d73e67f1809a48a497200e046d39ccc7112cd0");
  }

  @Test
  void noTwoNamesShareAStemEvenWhereCaseIsIgnored() {
    List<String> pieces =
        List.of("a", "A", "@", "%", "1", "41", ".", "/", "é", "É", "con", "Con", "x".repeat(118));
    Random random = new Random(1);
    Map<String, String> names = new HashMap<>();
    for (int trial = 0; trial < 100_000; trial++) {
      String name =
          random
              .ints(random.nextInt(6), 0, pieces.size())
              .mapToObj(pieces::get)
              .collect(Collectors.joining());
      String stem = stem(name);
      assertThat(stem).matches("[^._-][\\w.%@-]{0,239}");
      assertThat(names.computeIfAbsent(stem.toLowerCase(Locale.ROOT), _ -> name)).isEqualTo(name);
      assertThat(GroupName.text(stem)).isEqualTo(stem.contains("@@") ? null : name);
    }
  }
}
