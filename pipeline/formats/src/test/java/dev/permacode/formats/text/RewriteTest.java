package dev.permacode.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Destination;
import dev.permacode.formats.Formats;
import dev.permacode.formats.Input;
import dev.permacode.formats.Input.Layout;
import dev.permacode.formats.NewColumn;
import dev.permacode.formats.ReadOptions;
import dev.permacode.formats.Source;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each new column here repeats its original's values. A slash stands for a line break. */
class RewriteTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
    csv | WHOLE_TABLE | c a | a;b;c/1;2;3//;5;/ | a;b;c;c_value;a_value/1;2;3;3;1//;5;;;/
    csv | WITHOUT_ORIGINALS | c a | a,"b",c/"1,",2,3//,"5/",/ | "b",c_value,a_value/2,3,"1,"//"5/",,/
    csv | WITHOUT_ORIGINALS | b | a,b,c/1,2,/ | a,c,b_value/1,,2/
    csv | WITHOUT_ORIGINALS | a b | a,b/1,2/,/ | a_value,b_value/1,2/,/
    csv | NEW_COLUMN_ONLY | a c | a;b;c/1;2;3//;5;/ | a_value;c_value/1;3//;/
    csv | WHOLE_TABLE | day | a;b/1;2//3;4/ | a;b;day_value/1;2;é:+%//3;4;é:+%/
    csv | WHOLE_TABLE | none a | a/1// | a,none_value,a_value/1,,1/,,/
    csv | WHOLE_TABLE | day | day/own/ | day,day_value/own,own/
    jsonl | WHOLE_TABLE | day | {}//{}/ | {"day_value":"é:+%"}//{"day_value":"é:+%"}/
    jsonl | NEW_COLUMN_ONLY | a day | {"a":1}/{}/ | {"a_value":"1","day_value":"é:+%"}/{"a_value":null,"day_value":"é:+%"}/
    jsonl | WITHOUT_ORIGINALS | a | { "\\u0061" : "x" }/{}/ | {"a_value":"x"}/{"a_value":null}/
    jsonl | WITHOUT_ORIGINALS | a u.id | {"k":["\\",}",{"a":1}],"a":2,"u":{"id":3,"n":{}}}/ | {"k":["\\",}",{"a":1}],"u":{"n":{}},"a_value":"2","u.id_value":"3"}/
    """)
  void aTableIsWrittenOnceWithAllOfThem(
      String ending, Layout layout, String names, String text, String expected) throws IOException {
    Path partition =
        Files.createDirectories(folder.resolve("day=%C3%A9%3A+%/none=__HIVE_DEFAULT_PARTITION__"));
    Source source =
        new Source(Files.writeString(partition.resolve("a." + ending), text.replace('/', '\n')));
    List<Input> columns =
        Stream.of(names.split(" "))
            .map(name -> Formats.openOrPartition(source, name, ReadOptions.DEFAULT))
            .toList();
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    columns
        .getFirst()
        .rewrite(columns, NewColumn.VALUE, layout)
        .writeValues(
            new Destination(out), (column, section) -> columns.get(column).readValues(section));
    assertThat(out.toString(UTF_8).replace('\n', '/')).isEqualTo(expected);

    if (columns.size() > 1) {
      try (Batches<List<Strings>> together = SharedRead.of(columns).orElseThrow().readValues(0)) {
        List<Strings> batches = together.next();
        for (int i = 0; i < columns.size(); i++) {
          try (Batches<Strings> alone = columns.get(i).readValues(0)) {
            assertThat(textsOf(batches.get(i))).isEqualTo(textsOf(alone.next()));
          }
        }
        assertThat(together.next()).isNull();
      }
    }
  }

  private static List<String> textsOf(Strings batch) {
    return IntStream.range(0, batch.count()).mapToObj(batch::text).toList();
  }
}
