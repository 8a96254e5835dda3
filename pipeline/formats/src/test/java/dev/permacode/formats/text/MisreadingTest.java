package dev.permacode.formats.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.formats.Formats;
import dev.permacode.formats.Input;
import dev.permacode.formats.Input.Layout;
import dev.permacode.formats.ReadOptions;
import dev.permacode.formats.Source;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files whose wrong reading shows only outside the chosen cells, or in all of them together. */
class MisreadingTest extends TextTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"--escape spark", "--escape backslash", "--quote none"})
  void rowsThatEndInCarriageReturnsAreNotTakenForOne(String style) throws IOException {
    options = style;
    assertThatThrownBy(() -> values(open(".csv", "id,n\ru1,\"two\nlines\"\ru2,x\r", "id")))
        .hasMessageContaining("carriage return alone");
    assertThatThrownBy(() -> values(open(".csv", "id,n\ru1,1\n", "id")))
        .hasMessageContaining("carriage return alone");
    assertThat(values(open(".csv", "id,n\nu1,a\rb\nu2,c\n", "id"))).containsExactly("u1", "u2");

    options = style + " --no-header";
    assertThatThrownBy(() -> values(open(".csv", "u1,1\ru2,2\ru3,3\n", "1")))
        .hasMessageContaining("carriage return alone");
  }

  @Test
  void aStrayQuoteInTheHeaderSwallowsNoRows() throws IOException {
    String table = "id,\"size\nu1,5\nu2,27\"\nu3,9\n";
    assertThatThrownBy(() -> values(open(".csv", table, "id"))).hasMessageContaining("--quote");
    assertThat(values(open(".csv", "id,\"two\nlines\"\nu1,5\n", "id"))).containsExactly("u1");
    options = "--quote none";
    assertThat(values(open(".csv", table, "id"))).containsExactly("u1", "u2", "u3");
  }

  @Test
  void decimalCommasAreNotTakenForDelimiters() throws IOException {
    String table = "2024-01-05;100001;12,50\n2024-01-05;100002;3,99\n";
    options = "--no-header";
    assertThatThrownBy(() -> values(open(".csv", table, "2", 4)))
        .hasMessageContaining("--delimiter ';'");
    options = "--no-header --delimiter ;";
    assertThat(values(open(".csv", table, "2"))).containsExactly("100001", "100002");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a;b,u1\nc;d;e,u2\n", "a;b,u1\nc,u2\n", "\"a;b\",u1\n\"c;d\",u2\n"})
  void semicolonsThatMakeNoTableAreText(String table) throws IOException {
    options = "--no-header";
    assertThat(values(open(".csv", table, "2", 4))).containsExactly("u1", "u2");
  }

  @Test
  void aFileInUtf8DoesNotPassForAnEncodingOfSeveralBytes() throws IOException {
    options = "--encoding gb18030";
    assertThatThrownBy(() -> values(open(".csv", utf8("id\nann\n王伟\n李芳\n"), "id")))
        .hasMessageContaining("as UTF-8 as well as GB18030");
    // The first value's bytes happen to be UTF-8 too.
    String table = new String("id\n毛\n李芳\n".getBytes(Charset.forName("gb18030")), ISO_8859_1);
    assertThat(values(open(".csv", table, "id"))).containsExactly(utf8("毛"), utf8("李芳"));
    table = new String("id,city\n谢伟,北京\n".getBytes(Charset.forName("gb18030")), ISO_8859_1);
    assertThat(values(open(".csv", table, "id"))).containsExactly(utf8("谢伟"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"A\u00b7B", "5\u00b5m", "\u00a5100"})
  void aValueIsNotWrittenAsItsLookalike(String value) throws IOException {
    options = "--encoding windows-31j";
    Input codes = open(".csv", "n,code\n1,7\n", "code");
    assertThatThrownBy(() -> decode(".csv", codes, Layout.WHOLE_TABLE, _ -> utf8(value)))
        .hasMessageContaining("can't hold the value");
  }

  @Test
  void aPartitionWithAnEmptyNameHoldsTheEmptyString() throws IOException {
    Path partition = Files.createDirectories(folder.resolve("user="));
    Source source = new Source(Files.writeString(partition.resolve("a.csv"), "n\n1\n2\n"));
    assertThat(values(Formats.openOrPartition(source, "user", ReadOptions.DEFAULT)))
        .containsExactly("", "");
  }
}
