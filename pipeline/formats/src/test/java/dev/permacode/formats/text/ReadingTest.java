package dev.permacode.formats.text;

import static dev.permacode.formats.Input.Layout.WHOLE_TABLE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Formats;
import dev.permacode.formats.Input;
import dev.permacode.formats.Source;
import dev.permacode.store.LocalFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReadingTest extends TextTestBase {
  private static final String LONGEST = "x".repeat(Strings.MAX_VALUE_BYTES);

  static Stream<Arguments> goodFiles() {
    return Stream.of(
        arguments(".txt", BOM + "a\r\n\r\nb\rc\r\n", null, list("a", null, "b\rc")),
        arguments(".txt", LONGEST + "\r\n", null, list(LONGEST)),
        arguments(".txt", "BZh9\n", null, list("BZh9")),
        arguments(".txt", "", null, list()),
        arguments(".txt", BOM, null, list()),
        arguments(".csv", "", "id", list()),
        arguments(".csv", "id", "id", list()),
        arguments(".csv", "id\na\n\n\"\"\na;b\n", null, list("a", null, "", "a;b")),
        arguments(".csv", "n,id\n1,\n\n2,\"\"\n3,5\" disk", "id", list(null, null, "", "5\" disk")),
        arguments(".csv", BOM + "id;n\r\n\"a\r\nb\";1,5\r\n", "id", list("a\r\nb")),
        arguments(".csv", "\"id\";\"n\"\r\n\"a\"\"\";1\r\n", "id", list("a\"")),
        arguments(".csv", "a, b, c;id\n1;x\n", "id", list("x")),
        arguments(".csv", BOM + "sep=|\r\nn|id\r\n1|a,b\r\n", "id", list("a,b")),
        arguments(".csv", "\n\nid,n\ra,1\rb,2\r", "id", list("a", "b")),
        arguments(".csv", utf8("clé,n,n\na,1,2\n"), "clé", list("a")),
        arguments(".tsv", "n\tid\n1\ta,b\n", "id", list("a,b")),
        arguments(".jsonl", "{\"n\":NaN,\"id\":1}", "id", list("1")),
        arguments(".jsonl", "\n \n", "id", list()),
        arguments(
            ".jsonl",
            BOM + "{\"id\":\"\"}\r\n\r\n{}\n{\"id\":null}",
            null,
            list("", null, null, null)),
        arguments(".jsonl", "{\"n\":{\"id\":1.5}}\n { \"id\" : -7 } \n", "id", list(null, "-7")),
        arguments(".jsonl", "{\"id\":" + "9".repeat(1500) + "}", "id", list("9".repeat(1500))),
        arguments(".jsonl", "{\"\\u0069d\":\"\\ud83d\\ude00\\n\"}", "id", list(utf8("😀\n"))),
        arguments(".jsonl", "{\"id\":\"" + LONGEST + "\"}", "id", list(LONGEST)));
  }

  @ParameterizedTest(name = "{index} {0}")
  @MethodSource
  void goodFiles(String ending, String content, String column, List<String> expected)
      throws IOException {
    for (String compression : List.of("", ".gz", ".zst")) {
      Input input = open(ending + compression, content, column, 4);
      assertThat(values(input)).isEqualTo(expected);
      assertThat(input.bytesRead()).isEqualTo(Files.size(file(ending + compression)));
    }
  }

  static Stream<Arguments> filesThatNeedExact() {
    return Stream.of(
        arguments(".txt", "a\n\n 007 \n\"b\"", null, list("a", null, " 007 ", "\"b\"")),
        arguments(".txt", "\377\376\n\376\n", null, list("\377\376", "\376")),
        arguments(".txt", "a\0b\n\0\n", null, list("a\0b", "\0")),
        arguments(".txt", "a\n" + BOM + "b\n", null, list("a", BOM + "b")),
        arguments(".csv", "id\nid\n", "id", list("id")),
        arguments(".csv", "id\tn\n\377\t1\n\376\t2\n", "id", list("\377", "\376")));
  }

  @ParameterizedTest(name = "{index} {0}")
  @MethodSource
  void filesThatNeedExact(String ending, String content, String column, List<String> expected)
      throws IOException {
    assertThatThrownBy(() -> values(open(ending, content, column, 4)))
        .hasMessageContaining("--as-is");
    options = "--as-is";
    goodFiles(ending, content, column, expected);
  }

  static Stream<Arguments> badFiles() {
    String utf16 = new String("id\r\na\r\n".getBytes(UTF_16LE), ISO_8859_1);
    String endless = "x".repeat(Window.MAX_ROW_BYTES + 100);
    String row = "{\"id\":\"a\"}\n";
    return Stream.of(
        arguments(".txt", "a\nb\n" + LONGEST + "x\n", null, "line 3: the value is too long"),
        arguments(".txt", "a\n" + endless, null, "line 2: the row is longer"),
        arguments(".txt", "a\rb\r", null, "carriage return"),
        arguments(".txt", "\377\376" + utf16, null, "UTF-16"),
        arguments(".txt", "\037\213\010abc", null, "Add .gz"),
        arguments(".txt", "a\r\r\nb\r\r\n", null, "line 1: it ends in two carriage returns"),
        arguments(
            ".txt",
            BOM + "a\r\n" + BOM + "b\r\n",
            null,
            "line 2: the value starts with a byte order"),
        arguments(".txt", "P*M\030\4\0\0\0", null, "Add .zst"),
        arguments(".txt", "BZh91AY&SY\n", null, "compressed with bzip2"),
        arguments(".txt", "\3757zXZ\0\0\n", null, "Add .xz"),
        arguments(".txt", "\4\"M\030d\n", null, "Add .lz4"),
        arguments(".txt", "ids.txt" + "\0".repeat(250) + "ustar  \0", null, "a tar archive"),
        arguments(".csv", "id,n\na,1\nid,n\nb,2\n", "id", "line 3: it repeats the header"),
        arguments(
            ".csv",
            (BOM + "\"id\"\r\na\r\n").repeat(2),
            "id",
            "line 3: the value starts with a byte order"),
        arguments(".csv", "Report\nid,n\n", "id", "--skip-rows"),
        arguments(".csv", "id\n\"a\\\"b\"\n", "id", "--escape spark"),
        arguments(".csv", utf16, "id", "UTF-16"),
        arguments(".csv", "a,b\n", "id", "no column \"id\", only \"a\", \"b\""),
        arguments(".csv", "a;b\n", null, "Choose one with --column"),
        arguments(".csv", "id,id\n", "id", "more than one column"),
        arguments(".csv", "a,\"b\n1,2\n", null, "line 1: a quote is never closed"),
        arguments(".csv", "id,n\n\"a\nb\",1\nc\n", "id", "line 4: the row has 1 cell but"),
        arguments(".csv", "id,n\ra,1\rb,2,3\r", "id", "line 3: the row has 3 cells"),
        arguments(".csv", "id\na\n\"b\nc\n", "id", "line 3: a quote is never closed"),
        arguments(".csv", "id\na\n\"b\n" + endless, "id", "line 3: the row is longer"),
        arguments(".csv", "id\n\"a\"b\n", "id", "line 2: text follows a closing quote"),
        arguments(".csv", ",".repeat(200_000), "id", "columns allowed"),
        arguments(".jsonl", "{}\n", null, "none of its objects has a field"),
        arguments(".jsonl", row + "{\"n\":1}\n", null, "line 2: the file has the columns"),
        arguments(".jsonl", row + "{\"id\":1.0}\n", "id", "line 2: the field \"id\" is a floating"),
        arguments(".jsonl", row + "{\"id\":true}\n", "id", "true or false"),
        arguments(".jsonl", row + "{\"id\":[]}\n", "id", "is an array"),
        arguments(".jsonl", row + "{\"id\":{}}\n", "id", "Name a field in it"),
        arguments(".jsonl", row + "{\"id\":1,\"id\":2}\n", "id", "appears twice"),
        arguments(".jsonl", row + "{\"id\":\"\\ud800\"}\n", "id", "surrogate"),
        arguments(".jsonl", row + "{\"id\":\"\300\257\"}\n", "id", "line 2: it is not valid UTF-8"),
        arguments(
            ".jsonl", row + "{\"id\":1,\"n\":\"\351\"}\n", "id", "line 2: it is not valid UTF-8"),
        arguments(".jsonl", row + "{\"id\":\n1}\n", "id", "line 2: it is not one whole"),
        arguments(".jsonl", row + "{\"id\":1},{\"id\":2}\n", "id", "line 2: it is not one whole"),
        arguments(".jsonl", "[" + row, "id", "line 1: it starts a JSON array"),
        arguments(".jsonl", "{}\r{}\r", "id", "carriage return"),
        arguments(".jsonl", "{\"id\":NaN}", "id", "a floating-point number"),
        arguments(".csv", "n, ID\n", "id", "Spaces count"),
        arguments(".jsonl", row + "{\"n\":" + "[".repeat(9999), "id", "nested too deeply"));
  }

  @ParameterizedTest(name = "{0} {3}")
  @MethodSource
  void badFiles(String ending, String content, String column, String message) {
    for (String compression : List.of("", ".zst")) {
      assertThatThrownBy(() -> values(open(ending + compression, content, column, 4)))
          .isInstanceOf(PermacodeException.class)
          .hasMessageStartingWith(file(ending + compression).toString())
          .hasMessageContaining(message);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "-1", "+1", "01", "1.0", "a", " 1", "9223372036854775808"})
  void onlyCodesAreReadAsCodes(String cell) {
    assertThatThrownBy(
            () -> decode(".txt", open(".txt", "1\n" + cell + "\n", null), WHOLE_TABLE, _ -> "v"))
        .hasMessageContaining("line 2: it does not hold a code");
  }

  @ParameterizedTest
  @ValueSource(strings = {".txt.gz", ".txt.zst"})
  void damageToACompressedFileNeverChangesItsValues(String ending) throws IOException {
    List<String> expected = values(open(ending, "alpha\nbeta\ngamma\n".repeat(2), null));
    var _ = open(ending, "alpha\nbeta\ngamma\n", null);
    byte[] frame = Files.readAllBytes(file(ending));
    byte[] whole = Arrays.copyOf(frame, 2 * frame.length);
    System.arraycopy(frame, 0, whole, frame.length, frame.length);
    assertThat(valuesOf(ending, whole)).isEqualTo(expected);

    for (int at = 0; at < whole.length; at++) {
      byte[] cut = Arrays.copyOf(whole, at);
      // A cut between two frames leaves a valid file.
      if (at != frame.length) {
        assertThatThrownBy(() -> valuesOf(ending, cut), "cut at %d", at)
            .hasMessageContaining("cut short");
      }
      byte[] flipped = whole.clone();
      flipped[at] ^= 0x10;
      try {
        assertThat(valuesOf(ending, flipped)).as("flip at %d", at).isEqualTo(expected);
      } catch (PermacodeException e) {
        assertThat(e).hasMessageContaining("corrupt");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {".txt.gz", ".txt.zst"})
  void aLargeCompressedFileIsReadToItsEndOrRefused(String ending) throws IOException {
    List<String> expected = new Random(1).longs(200_000).mapToObj(Long::toString).toList();
    assertThat(values(open(ending, String.join("\n", expected), null))).isEqualTo(expected);
    byte[] whole = Files.readAllBytes(file(ending));
    assertThatThrownBy(() -> valuesOf(ending, Arrays.copyOf(whole, whole.length - 1)))
        .hasMessageContaining("cut short");
  }

  private List<String> valuesOf(String ending, byte[] bytes) throws IOException {
    return values(Formats.open(new Source(Files.write(file(ending), bytes)), null));
  }

  @Test
  void theNameChoosesTheFormat() throws IOException {
    Path copy = Files.writeString(folder.resolve("copy"), "id\na\n");
    assertThat(values(Formats.open(new Source(new LocalFile(copy), "STDIN.CSV"), null)))
        .containsExactly("a");
    assertThatThrownBy(() -> Formats.open(new Source(copy), null)).hasMessageContaining("unknown");
  }
}
