package dev.permacode.formats.text;

import static dev.permacode.formats.Input.Layout.NEW_COLUMN_ONLY;
import static dev.permacode.formats.Input.Layout.WHOLE_TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Destination;
import dev.permacode.formats.Entries;
import dev.permacode.formats.Formats;
import dev.permacode.formats.Input;
import dev.permacode.formats.NewColumn;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class WritingTest extends TextTestBase {
  static Stream<Arguments> codesAreAdded() {
    return Stream.of(
        arguments(".txt", BOM + "a\r\n\r\nbb", "1\n\n2\n", "1\n\n2\n"),
        arguments(".csv", "", "", ""),
        arguments(".csv", "id", "id,id_code\n", "id_code\n"),
        arguments(".csv", "id\na\n\n", "id,id_code\na,1\n,\n", "id_code\n1\n\n"),
        arguments(
            ".csv",
            BOM + "sep=;\r\n\"id\";n\r\n\"a\nb\";\"1\"\r\n\r\n;2",
            BOM + "sep=;\r\n\"id\";n;id_code\r\n\"a\nb\";\"1\";3\r\n\r\n;2;\r\n",
            "id_code\n3\n\n\"\"\n"),
        arguments(
            ".jsonl",
            " {\t} \n{\"id\":\"{\",\"n\":{} }",
            " {\t\"id_code\":null}\n{\"id\":\"{\",\"n\":{} ,\"id_code\":1}\n",
            "{\"id_code\":null}\n{\"id_code\":1}\n"),
        arguments(".tsv", "id\tn\na\t\n", "id\tn\tid_code\na\t\t1\n", "id_code\n1\n"),
        arguments(
            ".jsonl",
            "{\"id\":\"a\", \"n\":1.50} \r\n\n{ }",
            "{\"id\":\"a\", \"n\":1.50,\"id_code\":1}\n\n{ \"id_code\":null}\n",
            "{\"id_code\":1}\n\n{\"id_code\":null}\n"));
  }

  @ParameterizedTest(name = "{index} {0}")
  @MethodSource
  void codesAreAdded(String format, String content, String wholeTable, String codesOnly)
      throws IOException {
    for (String ending : List.of(format, format + ".gz", format + ".zst")) {
      Input input = open(ending, content, format.equals(".txt") ? null : "id", 4);
      assertThat(encode(ending, input, WHOLE_TABLE, String::length)).isEqualTo(wholeTable);
      assertThat(encode(ending, input, NEW_COLUMN_ONLY, String::length)).isEqualTo(codesOnly);
    }
  }

  @Test
  void codesOfEveryLengthSurvive() throws IOException {
    StringBuilder codes = new StringBuilder(Long.MAX_VALUE + "\n");
    for (int digits = 1; digits < 19; digits++) {
      codes.append("9".repeat(digits) + "\n1" + "0".repeat(digits) + "\n");
    }
    Input input = open(".txt", codes.toString(), null);
    assertThat(encode(".txt", input, WHOLE_TABLE, Long::parseLong)).isEqualTo(codes.toString());
    assertThat(decode(".txt", input, WHOLE_TABLE, Long::toString)).isEqualTo(codes.toString());
  }

  @Test
  void exportKeepsAByteOrderMarkThatIsPartOfTheFirstValue() throws IOException {
    String value = ByteOrderMark.TEXT + "a";
    Entries entries = new Entries(strings(list(value, value + "b")), new Codes(new long[] {1, 2}));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    Formats.export("part.txt", new Destination(out), batches(List.of(entries)));
    assertThat(contentOf(".txt", out)).isEqualTo(ByteOrderMark.TEXT + value + "\n" + value + "b\n");
  }

  @Test
  void exportQuotesButNeverChangesAValue() throws IOException {
    Strings values = strings(list("a", "", "=1+1", "b;\"c\"", "\377"));
    Entries entries = new Entries(values, new Codes(new long[] {1, 2, 3, 4, 5}));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    Formats.export("part.csv", new Destination(out), batches(List.of(entries)));
    assertThat(contentOf(".csv", out))
        .isEqualTo("value,code\na,1\n\"\",2\n\"=1+1\",3\n\"b;\"\"c\"\"\",4\n\377,5\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a\nb", "a\r"})
  void textRefusesWhatWouldReadBackAsSomethingElse(String value) throws IOException {
    Input input = open(".txt", "1\n".repeat(9) + "2\n", null, 4);
    assertThatThrownBy(() -> decode(".txt", input, WHOLE_TABLE, code -> code == 1 ? "v" : value))
        .hasMessageContaining("line 10: a .txt file can't hold the value");
  }

  @Test
  void textKeepsAByteOrderMarkThatIsPartOfTheFirstValue() throws IOException {
    options = "--as-is";
    String output = decode(".txt", open(".txt", "1\n1\n", null), WHOLE_TABLE, _ -> BOM + "a");
    assertThat(values(open(".txt", output, null))).containsExactly(BOM + "a", BOM + "a");
  }

  @Test
  void jsonRefusesBytesThatAreNotUtf8() throws IOException {
    Input input = open(".jsonl", "{}\n{\"c\":1}\n", "c");
    assertThatThrownBy(() -> decode(".jsonl", input, WHOLE_TABLE, _ -> "\377"))
        .hasMessageContaining("line 2: JSON can't hold the value");
  }

  @Test
  void aTakenNameIsRefusedBeforeAnythingIsWritten() throws IOException {
    Input csv = open(".csv", "id,id_code\na,1\n", "id");
    csv.rewrite(NewColumn.CODE, NEW_COLUMN_ONLY);
    assertThatThrownBy(() -> csv.rewrite(NewColumn.CODE, WHOLE_TABLE))
        .hasMessageContaining("two columns named \"id_code\"");

    Input json = open(".jsonl", "{\"id\":1}\n{\"id_code\":1}\n", "id");
    json.rewrite(NewColumn.CODE, WHOLE_TABLE);
    assertThatThrownBy(() -> values(json)).hasMessageContaining("line 2: the output would have");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id\nb\na\n", "id\nabc\n", "id\n\n\n\n\n", "id\na\nb\nc\n", "id\na"})
  void aChangeBetweenTheTwoReadsIsAnError(String changed) throws IOException {
    Input input = open(".csv", "id\na\nb\n", "id");
    assertThat(values(input)).hasSize(2);
    FileTime time = Files.getLastModifiedTime(file(".csv"));
    Files.setLastModifiedTime(Files.writeString(file(".csv"), changed), time);
    Batches<Codes> codes = batches(List.of(new Codes(new long[] {1, 2})));
    assertThatThrownBy(
            () ->
                input
                    .rewrite(NewColumn.CODE, WHOLE_TABLE)
                    .writeCodes(new Destination(OutputStream.nullOutputStream()), (_, _) -> codes))
        .hasMessageContaining("changed while it was being read");
  }

  @Test
  void aFailedOutputClosesEverySectionThatItBegan() throws IOException {
    Input input = open(".txt", "1\n".repeat(1000), null, 8);
    AtomicInteger unclosed = new AtomicInteger();
    class Counted implements Batches<Codes> {
      private final Batches<Codes> codes;

      Counted(int section) {
        codes = input.readCodes(section);
        unclosed.incrementAndGet();
      }

      @Override
      public Codes next() {
        return codes.next();
      }

      @Override
      public void close() {
        codes.close();
        unclosed.decrementAndGet();
      }
    }
    OutputStream closed = OutputStream.nullOutputStream();
    closed.close();
    OutputStream failsAfterHeader = new BufferedOutputStream(closed, 100);
    assertThatThrownBy(
            () ->
                input
                    .rewrite(NewColumn.CODE, WHOLE_TABLE)
                    .writeCodes(
                        new Destination(failsAfterHeader), (_, section) -> new Counted(section)))
        .isInstanceOf(IOException.class);
    assertThat(unclosed).hasValue(0);
  }
}
