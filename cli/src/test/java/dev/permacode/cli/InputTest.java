package dev.permacode.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.core.strings.Codes;
import dev.permacode.formats.Cursor;
import dev.permacode.formats.Formats;
import dev.permacode.formats.Input;
import dev.permacode.formats.Source;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Cli.Result;
import dev.permacode.testkit.TestCluster;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Finding and reading input. Bad input commits nothing. */
final class InputTest extends Workbench {
  @BeforeEach
  void createDictionary(TestCluster cluster) throws Exception {
    create(cluster, new Model());
  }

  @Test
  void noOptionTakesAUrlForALocalFolder() throws Exception {
    write("a.txt", "ann\n");
    String url = "gs://lake/coded";
    run("load", url).failed(1, "is a URL");
    run("load", "a.txt", "--out", url).failed(1, "is a URL");
    run("load", "a.txt", "--out", "s3:/lake/coded").failed(1, "is a URL");
    run("load", "a.txt", "--spill-dir", url).failed(2, "is a URL");
    run("load", "a.txt", "--credential", url).failed(1, "is a URL");
    run("export", "--out", url).failed(1, "is a URL");
    cli.run("forget", url).failed(1, "is a URL");
    cli.run("cluster", "start", "--dir", url).failed(1, "is a URL");
    cli.run("credential", "init", "--dir", url).failed(1, "is a URL");
    cli.run("node", "--data", url, "--listen", "127.0.0.1:1", "--seeds", "127.0.0.1:1")
        .failed(1, "is a URL");
    assertThat(filesIn("")).containsExactly("a.txt");
    assertThat(committedLoads()).isEmpty();
  }

  @Test
  void everyFormatGivesTheSameCodes() throws Exception {
    write("in/a.txt", "id\n007\n7\n É \n");
    write("in/b.csv", "n,id\n1,7\n2,\n3,\"\"\n");
    write("in/c.tsv", "id\tn\n007\t1\n");
    write("in/deep/er/d.jsonl", "{\"id\":7}\n{\"id\":null}\n{\"id\":\" É \"}\n");
    try (OutputStream out =
        new GZIPOutputStream(Files.newOutputStream(folder.resolve("in/é.txt.gz")))) {
      out.write("id\n7\n".getBytes(UTF_8));
    }
    run("load", "in", "--column", "id").failed(1, "b.csv", "--null ''");
    run(
            "encode",
            "in/a.txt",
            "in/c.tsv",
            "in/deep",
            "--column",
            "id",
            "--missing",
            "null",
            "--out",
            "none")
        .succeeded();
    // The locale of a cron job.
    JsonNode result =
        cli.with("LC_ALL", "C")
            .run("load", dictionary, "in", "--column", "id", "--exact", "--out", "out", "--json")
            .json();

    assertThat(model.load(List.of("007", "7", " É ", ""))).isEqualTo(result.get("new").asLong());
    assertThat(result.get("nulls").asLong()).isEqualTo(2);
    assertThat(dataFilesIn("out")).isEqualTo(filesIn("in"));
    assertThat(lines("out/a.txt"))
        .contains("007\t" + model.code("007"), " É \t" + model.code(" É "));
    assertThat(lines("out/b.csv"))
        .containsExactly(
            "n,id,id_code", "1,7," + model.code("7"), "2,,", "3,\"\"," + model.code(""));
    assertThat(lines("out/c.tsv"))
        .containsExactly("id\tn\tid_code", "007\t1\t" + model.code("007"));
    assertThat(lines("out/deep/er/d.jsonl"))
        .map(line -> JsonMapper.shared().readTree(line).get("id_code").toString())
        .containsExactly(model.code("7"), "null", model.code(" É "));
    try (var in = new GZIPInputStream(Files.newInputStream(folder.resolve("out/é.txt.gz")))) {
      assertThat(new String(in.readAllBytes(), UTF_8)).endsWith("7\t" + model.code("7") + "\n");
    }
  }

  @Test
  void parquetKeepsItsRowOrder(TestCluster cluster) throws Exception {
    List<String> values = users(50_000, 0, 40_000);
    loadAndCheck(values);
    run("export", "--out", "table").succeeded();
    List<String> rows =
        values.stream()
            .distinct()
            .sorted(Comparator.comparingLong(value -> Long.parseLong(model.code(value))))
            .toList();

    create(cluster, new Model(5, 1));
    run("load", "table", "--column", "value", "--out", "codes", "--codes-only").succeeded();
    run("decode", "codes", "--out", "back").succeeded();
    assertThat(dataFilesIn("back")).containsExactly("part-00000.parquet");
    assertThat(model.load(rows)).isEqualTo(rows.size());
    assertThat(loadAndCheck(rows).get("new").asLong()).isZero();
    run("encode", "back", "--column", "value_code_value", "--out", "again", "--codes-only")
        .succeeded();
    assertThat(codesIn(folder.resolve("codes/part-00000.parquet"))).isEqualTo(model.codes(rows));
    assertThat(codesIn(folder.resolve("again/part-00000.parquet"))).isEqualTo(model.codes(rows));

    byte[] whole = Files.readAllBytes(folder.resolve("table/part-00000.parquet"));
    Files.write(folder.resolve("cut.parquet"), Arrays.copyOf(whole, whole.length / 2));
    run("load", "cut.parquet", "--column", "value").failed(1, "cut.parquet");
  }

  private static List<String> codesIn(Path file) {
    List<String> codes = new ArrayList<>();
    Input input = Formats.open(new Source(file), null);
    for (int section = 0; section < input.sections(); section++) {
      try (Cursor<Codes> rows = Cursor.overCodes(input.readCodes(section))) {
        while (rows.advance()) {
          codes.add(Long.toString(rows.batch().get(rows.row())));
        }
      }
    }
    return codes;
  }

  @Test
  void aSpreadsheetsCsvGivesTheSameCodesAsACleanOne() throws Exception {
    write("in/clean.csv", "id,note\nann,x\n\"two\nlines\",y\n\"a,b\",z\n");
    write("in/saved.csv", "\uFEFFid;note\r\nann;\"x;\r\nx\"\r\n\"two\nlines\";y\r\na,b;z\r\n");
    run("load", "in", "--column", "id", "--out", "out", "--codes-only").succeeded();

    List<String> values = List.of("ann", "two\nlines", "a,b");
    model.load(values);
    for (String name : List.of("out/clean.csv", "out/saved.csv")) {
      assertThat(lines(name).getFirst()).endsWith("id_code");
      assertThat(lines(name).subList(1, 4)).isEqualTo(model.codes(values));
    }
    write("code.txt", List.of(model.code("two\nlines")));
    run("decode", "code.txt", "--out", "text").failed(1, "code.txt");
    assertWroteNothing("text");
  }

  @Test
  void markersArePassedOverAndHiddenDataNeedsAWord() throws Exception {
    write("in/day=1/a.txt", "a\n");
    for (String name :
        List.of("_SUCCESS", ".a.txt.crc", ".hidden/b.txt", "lost+found/c.txt", "a.txt~")) {
      write("in/" + name, "not data\n");
    }
    run("load", "in").failed(1, ".hidden/b.txt", "--hidden");
    assertThat(run("load", "in", "--hidden", "skip", "--json").json().get("rows").asLong())
        .isEqualTo(1);
    run("load", "in", "--hidden", "read", "--out", "out").succeeded();
    assertThat(run("decode", "out", "--out", "back", "--json").json().get("rows").asLong())
        .isEqualTo(2);
    assertThat(run("load", "in/_SUCCESS", "in/day=1", "--json").json().get("rows").asLong())
        .isEqualTo(1);
  }

  @Test
  void aTablePipedInIsNotTakenForWholeLines() throws Exception {
    for (String table : List.of("n,id\n1,b\n", "n\tid\r\n", "{\"id\":1}\n", "PAR1\u0015")) {
      Result refused = start("load", "-").feed(table).await();
      assertThat(refused.status()).isEqualTo(2);
      assertThat(refused.err()).contains("--format txt");
    }
    model.load(List.of("a,b"));
    Result lines = start("load", "-", "--format", "txt", "--out", "-").feed("a,b\n").await();
    assertThat(lines.succeeded().out().lines()).isEqualTo(model.codes(List.of("a,b")));
    start("load", "-").feed("a\r\nb,c\r\n").await().succeeded();
  }

  @Test
  void pipesMayBeInNonBlockingMode() throws Exception {
    // Each pause comes once the command is at that pipe, which is then empty or full.
    String script =
        """
        set -o pipefail
        { seq -f u%.0f 50000; sleep 0.3; echo last; } |
          { dd iflag=nonblock oflag=nonblock count=0 status=none; "$@"; } |
          { read -r; sleep 0.3; wc -l; }""";
    Result result = cli.inShell(script).run("load", dictionary, "-", "--out", "-");
    assertThat(result.succeeded().out()).isEqualTo("50000\n");
  }

  @Test
  void standardInputAndOutputCarryOnlyData() throws Exception {
    model.load(List.of("a", "b"));
    Result text = start("load", "-", "--out", "-", "--json").feed("a\nb\n").await().succeeded();
    assertThat(text.out().lines()).isEqualTo(model.codes(List.of("a", "b")));
    assertThat(text.err()).contains("\"version\":1");

    Result table =
        start("encode", "-", "--format", "csv", "--column", "id", "--out", "-")
            .feed("n,id\n1,b\n")
            .await();
    assertThat(table.succeeded().out().lines())
        .containsExactly("n,id,id_code", "1,b," + model.code("b"));
    assertThat(start("decode", "-", "--out", "-").feed(text.out()).await().succeeded().out())
        .isEqualTo("a\nb\n");
    start("encode", "-", "--out", "out").feed("a\n").await().succeeded();
    assertThat(dataFilesIn("out")).containsExactly("stdin.txt");
  }

  @Test
  void badInputIsNamedAndCommitsNothing() throws Exception {
    write("good.txt", users(50_000, 0, 50_000));
    write("table.csv", "a,b\n1,2\n");
    write("nothing/_SUCCESS", "");
    write("good.csv", "id\na\n");
    write("README.txt", "The hour's events\n");
    write("long.txt", "id\n" + "x".repeat(65_536) + "\n");
    write("open-quote.csv", "id\na\n\"b\n");
    write("float.jsonl", "{\"id\":1.5}\n");
    write("notes.doc", "a\n");
    Path cut = folder.resolve("cut.txt.gz");
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(cut))) {
      out.write("id\n".getBytes(UTF_8));
      Files.copy(folder.resolve("good.txt"), out);
    }
    Files.write(cut, Arrays.copyOf(Files.readAllBytes(cut), (int) Files.size(cut) / 2));

    run("load", "nothing").failed(1, "no input files");
    run("load", "table.csv").failed(1, "table.csv", "--column");
    run("load", "table.csv", "--column", "id").failed(1, "table.csv", "id");
    for (String bad :
        List.of(
            "absent.txt",
            "README.txt",
            "long.txt",
            "open-quote.csv",
            "float.jsonl",
            "notes.doc",
            "cut.txt.gz")) {
      run("load", "good.csv", bad, "--column", "id", "--out", "out-" + bad).failed(1, bad);
      assertWroteNothing("out-" + bad);
    }
    run("load", "good.csv", "README.txt").failed(1, "README.txt", "leave it out");
    assertThat(committedLoads()).isEmpty();
    assertThat(loadAndCheck(List.of("x".repeat(65_535))).get("size").asLong()).isEqualTo(1);
  }

  @Test
  void progressShowsOnlyOnATerminal() throws Exception {
    write("a.txt", "a\n");
    assertThat(run("load", "a.txt").succeeded().err()).isEmpty();
    Cli onTerminal = cli.inShell("script --quiet --return --command \"${*@Q}\" /dev/null");
    assertThat(onTerminal.run("load", dictionary, "a.txt").succeeded().out()).contains("Reading");
  }
}
