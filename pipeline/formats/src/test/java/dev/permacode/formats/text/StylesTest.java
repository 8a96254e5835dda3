package dev.permacode.formats.text;

import static dev.permacode.formats.Input.Layout.WHOLE_TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.PermacodeException;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random tables, as models of real writers spell them, are never read as other values. */
class StylesTest extends TextTestBase {
  private static final List<String> PIECES =
      list("a", "b", "t", "n", "a", "b", "\\", "\"", "\t", "\n", ",");

  record Writer(String options, UnaryOperator<String> cell) {
    @Override
    public String toString() {
      return options;
    }
  }

  static Stream<Writer> writers() {
    UnaryOperator<String> slashes = v -> v.replace("\\", "\\\\");
    UnaryOperator<String> enclosed = v -> '"' + slashes.apply(v).replace("\"", "\\\"") + '"';
    String special = "(?s).*[\"\t\n].*";
    return Stream.of(
        new Writer(
            "--quote double --escape none",
            v -> v.matches(special) ? '"' + v.replace("\"", "\"\"") + '"' : v),
        new Writer(
            "--quote none --escape backslash",
            v -> slashes.apply(v).replace("\t", "\\t").replace("\n", "\\n")),
        new Writer(
            "--escape backslash --quote none",
            v -> slashes.apply(v).replace("\t", "\\\t").replace("\n", "\\\n")),
        new Writer("--quote double --escape backslash", enclosed),
        new Writer("--escape spark", v -> v.matches(special) ? enclosed.apply(v) : v));
  }

  @ParameterizedTest
  @MethodSource("writers")
  void aTableIsRightOrRefused(Writer writer) throws IOException {
    int readWithoutOptions = 0;
    for (int seed = 0; seed < 600; seed++) {
      Random random = new Random(seed);
      List<String> ids = Stream.generate(() -> text(random)).limit(1 + seed % 4).toList();
      StringBuilder table = new StringBuilder("note\tid\n");
      for (String id : ids) {
        table.append(writer.cell.apply(text(random)) + "\t" + writer.cell.apply(id) + "\n");
      }
      options = writer.options;
      assertThat(values(open(".tsv", table.toString(), "id", 5)))
          .as("seed %d", seed)
          .isEqualTo(ids);
      options = "";
      try {
        assertThat(values(open(".tsv", table.toString(), "id"))).as("%s", table).isEqualTo(ids);
        readWithoutOptions++;
      } catch (PermacodeException e) {
        assertThat(e).message().containsAnyOf("--escape", "--quote");
      }
    }
    assertThat(readWithoutOptions).isLessThan(560);
  }

  @ParameterizedTest
  @MethodSource("writers")
  void decodedValuesReadBack(Writer writer) throws IOException {
    Random random = new Random(1);
    List<String> values = Stream.generate(() -> text(random)).limit(300).toList();
    StringBuilder codes = new StringBuilder("code\n");
    for (int code = 1; code <= values.size(); code++) {
      codes.append(code + "\n");
    }
    options = writer.options;
    String table =
        decode(
            ".tsv",
            open(".tsv", codes.toString(), null),
            WHOLE_TABLE,
            c -> values.get((int) c - 1));
    assertThat(values(open(".tsv", table, "code_value"))).isEqualTo(values);
  }

  /** Never two quotes alone, which may be a null. */
  private static String text(Random random) {
    List<String> pieces =
        random.ints(1 + random.nextInt(4), 0, PIECES.size()).mapToObj(PIECES::get).toList();
    String text = String.join("", pieces);
    return text.equals("\"\"") ? "a" : text;
  }
}
