package dev.permacode.core.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.strings.Strings;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ReadingTest {
  private static final String UUID = "00f1e2d3-c4b5-4697-8879-6a5b4c3d2e20";
  private static final Reading UUIDS = Reading.DEFAULT.withKind(ValueKind.UUID);
  private static final Reading INTEGERS = Reading.DEFAULT.withKind(ValueKind.INTEGER);

  private static Strings one(String cell) {
    return Strings.of(List.of(cell));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        UUID,
        "00F1E2D3-C4B5-4697-8879-6A5B4C3D2E20",
        "00f1e2d3c4b5469788796a5b4c3d2e20",
        "{00F1E2D3-C4B5-4697-8879-6A5B4C3D2E20}",
        "urn:uuid:" + UUID,
        "0x00F1E2D3C4B5469788796A5B4C3D2E20",
        "\\x00f1e2d3c4b5469788796a5b4c3d2e20",
        '"' + UUID + '"',
        " " + UUID + "  ",
        UUID + "\0\0\0\0"
      })
  void aUuidHasOneText(String cell) {
    assertThat(UUIDS.values(one(cell)).text(0)).isEqualTo(UUID);
  }

  @Test
  void aUuidIsCanonicalOnlyWithTheRightByteInEveryPlace() {
    for (int at = 0; at < UUID.length(); at++) {
      for (char next = 0; next < 256; next++) {
        Strings cells = new Strings();
        Cells.add(UUID.substring(0, at) + next + UUID.substring(at + 1), cells);
        String allowed = UUID.charAt(at) == '-' ? "-" : "0123456789abcdef";
        assertThat(ValueKind.UUID.isStandard(cells, 0)).isEqualTo(allowed.indexOf(next) >= 0);
      }
    }
  }

  @Test
  void rawBytesKeepWhatWouldBePaddingInText() {
    Strings cells = new Strings();
    cells.add(HexFormat.of().parseHex(UUID.replace("-", "")), 0, 16);
    assertThat(UUIDS.values(cells).text(0)).isEqualTo(UUID);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "not-a-valid-uuid",
        "1-2-3-4-5",
        "00f1e2d3-c4b5-4697-8879-6a5b4c3d2e2",
        "00f1e2d3-c4b5-4697-8879-6a5b4c3d2e2g",
        "00f1e2d3c-4b5-4697-8879-6a5b4c3d2e20",
        "00f1e2d3c4b5469788796a5b4c3d2e20abcd"
      })
  void nothingElseIsAUuid(String cell) {
    assertThatThrownBy(() -> UUIDS.values(one(cell))).hasMessageContaining("is not a UUID");
  }

  @ParameterizedTest
  @CsvSource({
    "7, 7",
    "007, 7",
    "+7, 7",
    "-0, 0",
    "-0.0, 0",
    "-7.0, -7",
    "' 7 ', 7",
    "\"7\", 7",
    "5.0000000000, 5",
    "9007199254740991.0, 9007199254740991",
    "1500002199023255553.0000000000, 1500002199023255553",
    "123456789012345678901234567890, 123456789012345678901234567890",
    "5.0476649E8, 504766490",
    "5.047664900000000000e+08, 504766490",
    "1e+05, 100000"
  })
  void anIntegerHasOneText(String cell, String value) {
    assertThat(INTEGERS.values(one(cell)).text(0)).isEqualTo(value);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "-",
        "7.5",
        "1,234",
        "12e4",
        "NaN",
        "9007199254740992.0",
        "1500002199023255552.000000",
        "1.5000021990232556e+18",
        "1.5000021990232556E18",
        "1.23457E+11",
        "1e+06"
      })
  void nothingIsAnIntegerThatMayHaveBeenAnother(String cell) {
    assertThatThrownBy(() -> INTEGERS.values(one(cell))).hasMessageContaining("not an integer");
  }

  @Test
  void nullsComeBeforeKindsAndEveryRowKeepsItsPlace() {
    Strings cells = Strings.of(Arrays.asList("1", null, "0", "\\N", "2.0", "", "3"));
    Strings values = INTEGERS.withNulls(List.of("\\N", "", "0")).values(cells);
    assertThat(IntStream.range(0, values.count()).mapToObj(values::text))
        .containsExactly("1", null, null, null, "2", null, "3");
  }
}
