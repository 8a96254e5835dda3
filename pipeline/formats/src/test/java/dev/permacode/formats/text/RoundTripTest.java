package dev.permacode.formats.text;

import static dev.permacode.formats.Input.Layout.NEW_COLUMN_ONLY;
import static dev.permacode.formats.Input.Layout.WHOLE_TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.formats.Input;
import dev.permacode.formats.Input.Layout;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random values survive being written, read, encoded and decoded, wherever sections fall. */
class RoundTripTest extends TextTestBase {
  private static final List<String> PIECES =
      list(
          "a",
          "7",
          " ",
          ",",
          ";",
          "\t",
          "\"",
          "\\",
          "=",
          "\r",
          "\n",
          "\1",
          BOM,
          utf8("é😀"),
          "\377");

  static Stream<String> valuesSurvive() {
    return Stream.of(".txt", ".csv", ".tsv", ".jsonl")
        .flatMap(format -> Stream.of(format, format + ".gz", format + ".zst"));
  }

  @ParameterizedTest
  @MethodSource
  void valuesSurvive(String ending) throws IOException {
    options = "--as-is";
    UnaryOperator<String> column = name -> ending.startsWith(".txt") ? null : name;
    for (int seed = 0; seed < 12; seed++) {
      Random random = new Random(seed);
      // The first is large enough for many windows, batches and chunks.
      int rows = seed == 0 ? 30_000 : 1 + random.nextInt(300);
      int sectionBytes = seed == 0 ? 200_000 : 1 + random.nextInt(500);
      List<String> values = Stream.generate(() -> value(random, ending)).limit(rows).toList();
      Layout layout = seed % 2 == 0 ? WHOLE_TABLE : NEW_COLUMN_ONLY;

      Input numbers = open(ending, rowNumbers(ending, rows), column.apply("n"), sectionBytes);
      String table = decode(ending, numbers, layout, code -> values.get((int) code - 1));
      Input decoded = open(ending, table, column.apply("n_value"), sectionBytes);
      assertThat(values(decoded)).as("seed %d", seed).isEqualTo(values);

      String coded = encode(ending, decoded, layout, RoundTripTest::codeOf);
      assertThat(values(open(ending, coded, column.apply("n_value_code"), sectionBytes)))
          .as("seed %d", seed)
          .isEqualTo(values.stream().map(v -> v == null ? null : "" + codeOf(v)).toList());
    }
  }

  private static long codeOf(String value) {
    return 1 + Integer.toUnsignedLong(value.hashCode());
  }

  private static String rowNumbers(String ending, int rows) {
    boolean json = ending.startsWith(".jsonl");
    StringBuilder file = new StringBuilder(json || ending.startsWith(".txt") ? "" : "n\n");
    for (int n = 1; n <= rows; n++) {
      file.append(json ? "{\"n\":" + n + "}\n" : n + "\n");
    }
    return file.toString();
  }

  private static String value(Random random, String ending) {
    StringBuilder pieces = new StringBuilder();
    int count = random.nextInt(3000) == 0 ? 9000 : random.nextInt(25);
    random.ints(count, 0, PIECES.size()).forEach(i -> pieces.append(PIECES.get(i)));
    String value = pieces.toString();
    if (ending.startsWith(".txt")) {
      value = value.replace("\n", "") + "z";
    } else if (ending.startsWith(".jsonl")) {
      value = value.replace("\377", "");
    }
    return random.nextInt(10) == 0 ? null : value;
  }
}
