package dev.permacode.formats.text;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.PermacodeException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Parsers agree with slow, plain models on random bytes, both on values and on what to refuse. */
class FuzzTest extends TextTestBase {
  private static final Pattern CSV_CELL =
      Pattern.compile("(?:\"((?:[^\"]++|\"\")*+)\"|(?!\")([^,\r\n]*))(,|\r\n|\r|\n|\\z)");

  FuzzTest() {
    options = "--as-is";
  }

  @Test
  void csv() throws IOException {
    List<String> pieces =
        list("a", "\377", ",", "\n", "\n", "\r\n", "\r", "\"", "\"\"", "\n\"", "\"\n", "b,c\n");
    int accepted = 0;
    for (int seed = 0; seed < 8000; seed++) {
      Random random = new Random(seed);
      int columns = 1 + seed % 2;
      // Now and then the random part lies across the edge of the window.
      String padding = seed % 20 == 0 ? "p\n".repeat((64 << 10) - random.nextInt(6)) : "";
      String body = randomText(random, pieces, 12);
      List<String> expected = csvModel(body, columns);
      if (expected != null) {
        accepted++;
        expected.addAll(0, Collections.nCopies(padding.length() / 2, "p"));
      }
      int sectionBytes = padding.isEmpty() ? 1 + random.nextInt(8) : 1 << 20;
      String content = (columns == 1 ? "id\n" : "n,id\n") + padding + body;
      assertThat(valuesOrNull(".csv", content, sectionBytes))
          .as("seed %d", seed)
          .isEqualTo(expected);
    }
    assertThat(accepted).isBetween(1000, 7000);
  }

  /** The last column's values, or null for a bad file. */
  private static List<String> csvModel(String body, int columns) {
    List<String> values = new ArrayList<>();
    Matcher cell = CSV_CELL.matcher(body);
    for (int at = 0; at < body.length(); ) {
      int cells = 0;
      do {
        if (!cell.region(at, body.length()).lookingAt()) {
          return null;
        }
        at = cell.end();
        cells++;
      } while (cell.group(3).equals(","));
      boolean empty = "".equals(cell.group(2));
      if (cells != columns && !(cells == 1 && empty)) {
        return null;
      }
      String quoted = cell.group(1);
      values.add(quoted != null ? quoted.replace("\"\"", "\"") : empty ? null : cell.group(2));
    }
    return values;
  }

  /** A shared parser must judge each line as a fresh one does, whatever came before. */
  @Test
  void jsonLines() throws IOException {
    List<String> pieces =
        list("{", "}", "[", "]", ",", ":", "\"", "\\", " ", "\r", "1", "\0", "{}");
    List<String> lines = list("{\"id\":\"a\"}", "{\"n\":[1,{}],\"id\":12}", "{\"id\":null}", "{}");
    int accepted = 0;
    for (int seed = 0; seed < 2000; seed++) {
      Random random = new Random(seed);
      StringBuilder line = new StringBuilder(lines.get(random.nextInt(lines.size())));
      int at = random.nextInt(line.length() + 1);
      line.replace(at, at + random.nextInt(2), randomText(random, pieces, 2));
      String last = "\n{\"id\":\"z\"}\n";
      List<String> alone = valuesOrNull(".jsonl", line + last, 1);
      List<String> shared = valuesOrNull(".jsonl", line + "\n" + line + last, 1000);
      if (alone == null) {
        assertThat(shared).as("seed %d", seed).isNull();
      } else {
        accepted++;
        List<String> expected = new ArrayList<>(alone.subList(0, alone.size() - 1));
        expected.addAll(alone);
        assertThat(shared).as("seed %d", seed).isEqualTo(expected);
      }
    }
    assertThat(accepted).isBetween(200, 1800);
  }

  /** The first line of a section is the library's, and gives the pattern for the next. */
  @Test
  void jsonLinesAfterALikeOneAreReadAsTheLibraryDoes() throws IOException {
    List<String> cells =
        list(
            "\"a\"",
            "\"\"",
            "\"}{\"",
            "\"\\n\"",
            "\"\303\251\"",
            "7",
            "0",
            "-12",
            "1.5",
            "2e3",
            "null",
            "true",
            "[1]");
    List<String> pieces =
        list("{", "}", ",", ":", "\"", "\\", " ", "\t", "\r", "0", "1", ".", "-", "e", "\377");
    List<String> forms = list("{\"id\":%s,\"n\":%s}", " { \"n\": %s , \"id\" : %s }\r");
    int accepted = 0;
    for (int seed = 0; seed < 6000; seed++) {
      Random random = new Random(seed);
      String form = forms.get(seed % 2);
      String first =
          form.formatted(random.ints(2, 0, cells.size()).mapToObj(cells::get).toArray()) + "\n";
      StringBuilder line =
          new StringBuilder(
              form.formatted(random.ints(2, 0, cells.size()).mapToObj(cells::get).toArray()));
      int at = random.nextInt(line.length());
      line.replace(at, at + random.nextInt(2), randomText(random, pieces, 1));
      String text = first + line + "\n" + first;
      List<String> expected = valuesOrNull(".jsonl", text, 1);
      assertThat(valuesOrNull(".jsonl", text, 1000)).as("seed %d", seed).isEqualTo(expected);
      accepted += expected == null ? 0 : 1;
    }
    assertThat(accepted).isBetween(600, 5000);
  }

  private static String randomText(Random random, List<String> pieces, int mostPieces) {
    int count = random.nextInt(mostPieces + 1);
    return String.join("", random.ints(count, 0, pieces.size()).mapToObj(pieces::get).toList());
  }

  private List<String> valuesOrNull(String ending, String content, int sectionBytes)
      throws IOException {
    try {
      return values(open(ending, content, "id", sectionBytes));
    } catch (PermacodeException e) {
      assertThat(e).hasMessageContaining(", line ");
      return null;
    }
  }
}
