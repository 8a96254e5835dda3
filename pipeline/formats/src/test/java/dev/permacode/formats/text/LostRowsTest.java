package dev.permacode.formats.text;

import static dev.permacode.formats.Input.Layout.NEW_COLUMN_ONLY;
import static dev.permacode.formats.Input.Layout.WHOLE_TABLE;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.permacode.formats.Input;
import dev.permacode.formats.NewColumn;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Rows are neither dropped, shifted nor made up, whatever a file's size and compression. */
class LostRowsTest extends TextTestBase {
  private static final String UUID = "0f8fad5b-d9cb-469f-a165-%012d";
  private static final String MYSQL = "--no-header --escape backslash --quote none";
  private static final String ERROR = "Code: 241. DB::Exception: Memory limit exceeded.";

  private static String rows(int count, String format) {
    return IntStream.rangeClosed(1, count).mapToObj(format::formatted).collect(joining());
  }

  private static Arguments table(String name, String ending, String content, String message) {
    return arguments(name, ending, content, "id", "", message);
  }

  static Stream<Arguments> isRefused() {
    String uuids = rows(30, UUID + "\n");
    String oneUuid = UUID.formatted(0);
    String strays = "id\tq\nu1\t\"smart tv\n%su9\t27\"\n";
    String named = rows(30, "{\"n\":1,\"id\":\"u%d\"}\n");
    String renamed = rows(30, "{\"n\":1,\"uid\":\"u%d\"}\n");
    String uuid = "--as uuid";
    return Stream.of(
        arguments("stray quotes alone", ".csv", "id\n\"\n" + uuids + "\"\n", "id", uuid, "--quote"),
        table("stray quotes, empty line", ".tsv", strays.formatted("u2\ta\n\n"), "--quote"),
        table("stray quotes, backslash", ".tsv", "q\tid\n\"a\tu1\nC:\\\tu2\nb\"\tu3\n", "--quote"),
        table(
            "stray quotes, junk", ".tsv", strays.formatted(rows(9, "u%d\ta\n") + "x\n"), "--quote"),
        table("stray quotes, CR", ".tsv", strays.formatted("").replace('\n', '\r'), "--quote"),
        table(
            "quotes far apart",
            ".csv",
            "id,n\n\"ann\",1\n" + rows(30, "u%d,1\n") + "o\"neil,1\n",
            "line 33: the value's quotes"),
        table("escape beside \\N", ".csv", "id,n\na\\tb,1\nbob,1\nc,\\N\n", "line 2: a backslash"),
        table(
            "quotes beside \\N",
            ".csv",
            "id,n\n\"ann\",1\nbob,\\N\n",
            "line 2: the value's quotes"),
        table(
            "joined header",
            ".csv",
            "id,n,\"a, b\"\nu1,1,2\nn,id,\"a, b\"\n",
            "line 3: it repeats the header"),
        arguments("joined UUIDs", ".txt", "junk\n" + oneUuid + uuids, null, uuid, "two UUIDs"),
        arguments("joined marks", ".txt", uuids + BOM + uuids, null, uuid, "byte order mark"),
        arguments(
            "glued header",
            ".csv",
            "id\nguest\n" + uuids + oneUuid + "id\n" + uuids,
            "id",
            uuid,
            "line 33: it repeats the header"),
        arguments(
            "last CR", ".tsv", "1\tann\n2\tann\r\n3\tcat\n", "2", MYSQL, "line 2: it ends in CR"),
        arguments(
            "list with CR", ".txt", rows(30, "u%d\r") + "\n", null, "", "carriage return alone"),
        table("small totals", ".csv", "id,n\n" + rows(3, "%d,1\n") + "total,3\n", "totals"),
        arguments("first CR", ".txt", "ann\r\nann\n", null, MYSQL, "line 1: it ends in CR"),
        arguments(
            "skip with mixed breaks",
            ".csv",
            "Title\ru1,\"a\nb\"\ru2,c\r",
            "1",
            "--no-header --skip-rows 1",
            "carriage return alone"),
        table(
            "failed JSON",
            ".jsonl",
            named + "{\"exception\": \"" + ERROR + "\"}\n",
            "query that failed"),
        table(
            "failed table", ".tsv", "id\nu1\n__exception__\n" + ERROR + "\n", "query that failed"),
        arguments(
            "failed integers",
            ".tsv",
            "id\n1\n2" + ERROR,
            "id",
            "--as integer",
            "query that failed"),
        table(
            "rarer types",
            ".tsv",
            "id\ta\tb\tc\nString\tMultiPolygon\tIntervalDay\tEnum8(':)' = 1)\nu1\t[]\t1\t:)\n",
            "columns' types"),
        table(
            "types",
            ".csv",
            "\"n\",\"id\"\n\"Decimal(9, 2)\",\"Nullable(String)\"\n",
            "--skip-rows 2 --no-header --column 2"),
        table(
            "named totals",
            ".csv",
            "id,n\n" + rows(3, "%d,1\n") + "Total,3\n\n",
            "line 5: it looks like a row of totals"),
        table("totals apart", ".csv", "id,n\n" + rows(30, "%d,1\n") + "\nSumme,3\n", "totals"),
        arguments(
            "keyless totals",
            ".tsv",
            "id\tn\n" + rows(30, "%d\t1\n") + "\n0\t30\n",
            "id",
            "--as integer",
            "totals"),
        arguments(
            "cut integer",
            ".csv",
            "id\n42\n" + rows(999, "1234%03d\n") + "123",
            "id",
            "--as integer",
            "cut short"),
        arguments(
            "manifest", ".csv", "{\n  \"entries\": [\n  ]\n}\n", "1", "--no-header", "manifest"),
        table(
            "renamed field",
            ".jsonl",
            named + "{\"n\":1}\n" + renamed,
            "line 32: from here, 30 rows have \"uid\""),
        table("field's old name", ".jsonl", renamed + named, "--allow-absent"),
        arguments(
            "id beside wrapper",
            ".jsonl",
            "{\"u\":{\"id\":1}}\n{\"u\":2}\n",
            "u.id",
            "",
            "line 2: the row has no field"));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource
  void isRefused(
      String name, String ending, String content, String column, String given, String message) {
    options = given;
    for (int sectionBytes : List.of(40, 1 << 20)) {
      for (String file : List.of(ending, ending + ".gz")) {
        assertThatThrownBy(() -> values(open(file, content, column, sectionBytes)))
            .as("%s in sections of %d", file, sectionBytes)
            .hasMessageContaining(message);
      }
    }
  }

  static Stream<Arguments> isRead() {
    String wide = "id," + "a".repeat(2000) + "\r";
    String named = rows(30, "{\"id\":\"u%d\"}\n");
    String bots = rows(30, "{\"bot\":%d}\n");
    return Stream.of(
        arguments(
            "wide CR", ".csv", wide + rows(9, "u%d,1\r"), "1", "--skip-rows 1 --no-header", 9),
        arguments("short CR", ".csv", "Title\rid,n\ru1,1\r\r", "id", "--skip-rows 1", 2),
        arguments("doubled returns", ".csv", "id\r\r\na\r\r\nb\r\r\n", "id", "", 2),
        arguments("doubled, no quotes", ".tsv", "id\r\r\na\r\r\n", "id", "--quote none", 1),
        arguments("two lines alone", ".csv", "id\n\"a\nb\"\n", "id", "", 1),
        arguments("a type among values", ".csv", "id,n\nIPv4,7\n", "id", "", 1),
        arguments("free text", ".csv", "id,q\nu1,\"Hi,\n\nso, yes\nand\nbye\"\n", "id", "", 1),
        arguments("all quoted, \\N", ".csv", "\"a\",\\N\n\"b\\tc\",1\n", "1", "--no-header", 2),
        arguments("needed quotes, \\N", ".csv", "id,n\n\"a,b\",\\N\nc,1\n", "id", "", 2),
        arguments("all CRLF", ".tsv", "1\ta\r\n2\tb\r\n", "2", MYSQL, 2),
        arguments("late zero", ".csv", "id,n\n1,1\n\n0,1\n2,1\n0,1\n", "id", "", 5),
        arguments("errors in a log", ".tsv", "id\tq\nu1\t" + ERROR + "\n", "id", "", 1),
        arguments("short ids", ".txt", rows(999, "%d\n") + "7", null, "", 1000),
        arguments("other events", ".jsonl", named + bots + named, "id", "", 90),
        arguments("said nulls", ".jsonl", named + bots.replace("{", "{\"id\":null,"), "id", "", 60),
        arguments("said to be nulls", ".jsonl", named + bots, "id", "--allow-absent", 60),
        arguments("flat name", ".jsonl", "{\"u\":1,\"u.id\":2}\n{\"u\":null}\n", "u.id", "", 2));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource
  void isRead(String name, String ending, String content, String column, String given, int rows)
      throws IOException {
    options = given;
    for (int sectionBytes : List.of(40, 1 << 20)) {
      assertThat(values(open(ending, content, column, sectionBytes))).hasSize(rows);
    }
  }

  @Test
  void doubledReturnsAreKeptAsOneLineBreak() throws IOException {
    String rows = "abc\r\r\n".repeat(50_000);
    assertThat(encode(".csv", open(".csv", "id\r\r\n" + rows, "id"), WHOLE_TABLE, String::length))
        .isEqualTo("id,id_code\r\r\n" + rows.replace("c", "c,3"));
  }

  @Test
  void jsonAloneHasAnEmptyLineJustWhereItsInputHas() throws IOException {
    Input input = open(".jsonl", "{\"c\":1}\n\n{}\n", "c");
    assertThat(encode(".jsonl", input, NEW_COLUMN_ONLY, String::length))
        .isEqualTo("{\"c_code\":1}\n\n{\"c_code\":null}\n");
    assertThat(decode(".jsonl", input, NEW_COLUMN_ONLY, _ -> "a"))
        .isEqualTo("{\"c_value\":\"a\"}\n\n{\"c_value\":null}\n");
  }

  @Test
  void aLoneNullValueBecomesAnEmptyLineOnlyOnRequest() throws IOException {
    String codes = "n,c\n1,1\n\n2,\n3,1\n";
    assertThatThrownBy(() -> decode(".csv", open(".csv", codes, "c"), NEW_COLUMN_ONLY, _ -> "a"))
        .hasMessageContainingAll("line 4: its null would be an empty line", "--as-is");
    options = "--as-is";
    assertThat(decode(".csv", open(".csv", codes, "c"), NEW_COLUMN_ONLY, _ -> "a"))
        .isEqualTo("c_value\na\n\n\na\n");
  }

  @Test
  void aLastCellThatWouldRunIntoTheDelimiterIsRefusedWhileItIsRead() throws IOException {
    options = "--as-is --quote double --delimiter ::";
    Input input = open(".csv", "id::q\nbob::\ncat::\"a:\"\nann::see:\n", "id");
    input.rewrite(NewColumn.CODE, NEW_COLUMN_ONLY);
    assertThat(values(input)).containsExactly("bob", "cat", "ann");
    input.rewrite(NewColumn.CODE, WHOLE_TABLE);
    assertThatThrownBy(() -> values(input)).hasMessageContaining("line 4: its last cell ends");
    Input header = open(".csv", "id::q:\n", "id");
    assertThatThrownBy(() -> header.rewrite(NewColumn.CODE, WHOLE_TABLE))
        .hasMessageContaining("its header: its last cell ends");
  }
}
