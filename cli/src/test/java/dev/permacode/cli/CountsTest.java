package dev.permacode.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Cli.Result;
import dev.permacode.testkit.Page;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** bitmap, count, and decode of a bitmap. The benchmarks' tests compare them with DuckDB. */
final class CountsTest extends Workbench {
  private static final String PYTHON = "PERMACODE_PYTHON";
  private static final List<String> BY_GROUP = List.of("--column", "code", "--by", "g");

  @BeforeEach
  void needNoCluster() {
    cli = Cli.in(folder);
  }

  private long count(Object... paths) throws Exception {
    return Long.parseLong(cli.run("count", List.of(paths)).succeeded().out().strip());
  }

  private Map<String, Long> countByName(Object... args) throws Exception {
    Map<String, Long> counts = new HashMap<>();
    for (JsonNode row : cli.run("count", List.of(args), "--by-name", "--json").json()) {
      String group =
          row.hasNonNull("group") ? row.get("group").asString() : "file " + row.get("name");
      assertThat(counts.put(group, row.get("count").asLong())).isNull();
    }
    return counts;
  }

  @Test
  void thePageRuns(TestCluster cluster) throws Exception {
    Page.read("docs/counts.md").runShell(cluster.cli(folder));
  }

  @Test
  @EnabledIfEnvironmentVariable(named = PYTHON, matches = ".+")
  void pyroaringReadsOursAndWeReadIts() throws Exception {
    StringBuilder table = new StringBuilder("g,code\n0,\n");
    for (int members : List.of(1, 32, 33, 4_097, 100_000)) {
      for (long first : List.of(1L, (1L << 32) - members / 2, Long.MAX_VALUE - 3L * members)) {
        for (int step : List.of(1, 3)) {
          String group = first + "-" + members + "-" + step;
          LongStream.range(0, members)
              .forEach(n -> table.append(group + "," + (first + n * step) + "\n"));
        }
      }
    }
    cli.run("bitmap", write("t.csv", table.toString()), BY_GROUP, "--out", "ours").succeeded();
    String script =
        """
        import collections, csv, pathlib, pyroaring
        groups = collections.defaultdict(set)
        for row in csv.DictReader(open("t.csv")):
            groups[row["g"]].update([int(row["code"])] if row["code"] else [])
        pathlib.Path("theirs").mkdir()
        for group, codes in groups.items():
            ours = pathlib.Path("ours", group + ".roaring").read_bytes()
            assert list(pyroaring.BitMap64.deserialize(ours)) == sorted(codes), group
            theirs = pyroaring.BitMap64(codes)
            pathlib.Path("theirs", group + ".roaring").write_bytes(theirs.serialize())
        print(len(groups), len(set().union(*groups.values())))
        """;
    Result python = cli.launchedBy(System.getenv(PYTHON)).run("-c", script).succeeded();
    assertThat(python.out()).isEqualTo("31 " + count("theirs") + "\n");
    assertThat(countByName("ours", "theirs")).isEqualTo(countByName("ours"));

    Files.copy(folder.resolve("ours/1-33-1.roaring"), folder.resolve("mail.roaring"));
    Page page = Page.read("docs/counts.md").replacing("bitmaps/monday/", "");
    assertThat(page.run("python", cli.launchedBy(System.getenv(PYTHON))).out()).isEqualTo("33\n");
  }

  @Test
  void noGroupIsSkippedOrMixedWithAnother() throws Exception {
    List<String> names =
        new ArrayList<>(
            List.of(
                "",
                "null",
                "@null",
                "@all",
                ".",
                "..",
                "../../up",
                "/etc",
                ".hidden",
                "_SUCCESS",
                "a",
                "A",
                "a.crc",
                "a~",
                "a.roaring",
                "-",
                " ",
                "a\nb",
                "\0",
                "é",
                "e\u0301",
                "%41",
                "x".repeat(65_535),
                "x".repeat(65_534),
                "X".repeat(241),
                "用".repeat(100)));
    names.add(null);
    List<String> rows = new ArrayList<>();
    for (int group = 0; group < names.size(); group++) {
      String name = JsonMapper.shared().writeValueAsString(names.get(group));
      for (int code = 0; code <= group; code++) {
        rows.add("{\"g\":" + name + ",\"code\":" + (code == 0 ? null : code) + "}");
      }
    }
    JsonNode report =
        cli.run(
                "bitmap",
                write("t.jsonl", rows),
                BY_GROUP,
                "--as",
                "bytes",
                "--out",
                "deep/out",
                "--json")
            .json();
    assertThat(report.get("nulls").asInt()).isEqualTo(names.size());
    assertThat(dataFilesIn("deep/out")).hasSize(names.size()).noneMatch(f -> f.contains("/"));

    Map<String, Long> counts = countByName("deep/out", "--as", "bytes");
    assertThat(counts.values())
        .containsExactlyInAnyOrderElementsOf(LongStream.range(0, names.size()).boxed().toList());
    assertThat(counts).containsEntry("", 0L).containsEntry("A", 11L).containsEntry("a\nb", 17L);
    assertThat(
            cli.inShell("\"$@\" deep/out/*")
                .run("count", "--by-name", "--as", "bytes")
                .succeeded()
                .out()
                .lines())
        .hasSize(names.size())
        .contains("@null\t26", "%40null\t2", "@empty\t0", "a\\nb\t17");
  }

  @Test
  void manyGroupsAndRowsFitInLittleMemory() throws Exception {
    int groups = 10_000;
    List<BitSet> expected = IntStream.range(0, groups).mapToObj(_ -> new BitSet()).toList();
    Random random = new Random(1);
    for (int day = 0; day < 2; day++) {
      try (var out = Files.newBufferedWriter(folder.resolve(day + ".csv"))) {
        out.write("g,code\n");
        for (int row = 0; row < 2_000_000; row++) {
          int group = row < groups ? row : (int) (groups * Math.pow(random.nextDouble(), 12));
          int user = random.nextInt(1 + 3_000_000 / (group + 1));
          expected.get(group).set(user);
          out.write("g" + group + "," + ((1L << 32) - 1_000_000 + 37L * user) + "\n");
        }
      }
    }
    List<String> small = List.of("--memory", "96m");
    cli.run("bitmap", "0.csv", "1.csv", BY_GROUP, "--out", "both", small).succeeded();
    cli.run("bitmap", "1.csv", BY_GROUP, "--out", "one", "--format", "doris").succeeded();
    Map<String, Long> counts = new HashMap<>();
    BitSet all = new BitSet();
    for (int group = 0; group < groups; group++) {
      counts.put("g" + group, (long) expected.get(group).cardinality());
      all.or(expected.get(group));
    }
    assertThat(countByName("both", "one", small)).isEqualTo(counts);
    assertThat(count("both", small)).isEqualTo(all.cardinality());
  }

  @Test
  void aRerunReplacesAllOfItsBitmapsAndNobodyElses() throws Exception {
    write("in/t.csv", "g,code\na,1\nb,2\n");
    cli.run("bitmap", "in", BY_GROUP, "--out", "out").succeeded();
    cli.run("bitmap", write("other.csv", "g,code\nc,9\n"), BY_GROUP, "--out", "out")
        .failed(1, "b.roaring", "other PATHs", "--overwrite");
    cli.run("bitmap", "in", "--column", "code", "--out", "out").failed(1, "other options");
    write("in/t.csv", "g,code\na,1\n\n,\na,3\n");
    cli.run("bitmap", "in", BY_GROUP, "--out", "out").succeeded();
    assertThat(countByName("out")).isEqualTo(Map.of("a", 2L));

    write("in/t.csv", "g,code\n");
    cli.run("bitmap", "in", BY_GROUP, "--out", "out").succeeded();
    assertThat(count("out")).isZero();
  }

  @Test
  void badInputWritesNothing() throws Exception {
    for (String code : List.of("0", "-1", "1.0", "ann", "9223372036854775808")) {
      cli.run("bitmap", write("t.csv", "g,code\na,1\na," + code), BY_GROUP, "--out", "out")
          .failed(1, "t.csv", "line 3", "code");
    }
    cli.run("bitmap", write("t.txt", "1\n"), "--by", "g", "--out", "out").failed(1, "no column");
    cli.run("bitmap", write("u.csv", "code\n1\n"), BY_GROUP, "--out", "out").failed(1, "--by");
    cli.run("bitmap", "u.csv").failed(2, "--out");
    cli.run("bitmap", ".", "--out", "out").failed(1, "input folder");
    assertWroteNothing("out");
    assertThat(cli.run("count", "u.csv").failed(1, "u.csv", "not a bitmap").out()).isEmpty();
    cli.run("count", Files.createDirectory(folder.resolve("none"))).failed(1, "no input files");
  }

  @Test
  void bitmapsGoThroughPipes() throws Exception {
    Cli piped = cli.inShell("printf '5\\n\\n7\\n5\\n' | \"$@\" bitmap - --out - | \"$@\" count -");
    assertThat(piped.run().succeeded().out()).isEqualTo("2\n");
  }

  @Test
  void incompleteFoldersAndOtherDictionariesAreRefused(TestCluster cluster) throws Exception {
    write("in/a.txt", "ann\nbob\n");
    write("in/b.txt", "bob\neve\n");
    for (String name : List.of("first", "second")) {
      create(cluster, new Model());
      run("load", "in", "--out", name).succeeded();
      cli.run("bitmap", name, "--out", name + "-bitmap").succeeded();
    }
    cli.run("bitmap", "first", "second/a.txt", "--out", "x").failed(1, "different dictionaries");
    cli.run("count", "first-bitmap", "second-bitmap/@all.roaring")
        .failed(1, "different dictionaries");
    run("decode", "first-bitmap", "--out", "-").failed(1, "different dictionary");

    cli.run("bitmap", write("plain.txt", "3\n4\n"), "--out", "plain").succeeded();
    cli.run("count", "plain", "second-bitmap").failed(1, "plain", "no mark", "--assume-same");
    cli.run("bitmap", "second", "plain.txt", "--out", "x").failed(1, "plain.txt", "no mark");
    assertThat(count("plain", "second-bitmap", "--assume-same")).isEqualTo(4);
    cli.run("count", "plain", "first-bitmap", "second-bitmap", "--assume-same")
        .failed(1, "different dictionaries");
    cli.run("bitmap", write("none.txt", ""), "--out", "none").succeeded();
    assertThat(count("none", "second-bitmap")).isEqualTo(3);
    run("decode", "plain", "--out", "-", "--assume-same")
        .failed(1, "Code 4, in plain", "is not in version 1");

    Files.delete(folder.resolve("first/b.txt"));
    cli.run("bitmap", "first", "--out", "x").failed(1, "incomplete", "b.txt");
    cli.run("bitmap", "first", "--out", "x", "--allow-incomplete").succeeded();
    assertThat(count("x")).isEqualTo(2);
    Files.delete(folder.resolve("x/@all.roaring"));
    cli.run("count", "x", "first-bitmap").failed(1, "incomplete", "@all.roaring");
  }

  @Test
  void groupsOfOtherColumnsAreNotMerged() throws Exception {
    write("t.csv", "campaign,site,code\n7,8,1\n8,7,2\n8,7,3\n");
    for (String by : List.of("campaign", "site")) {
      cli.run("bitmap", "t.csv", "--column", "code", "--by", by, "--out", by).succeeded();
    }
    cli.run("bitmap", "t.csv", "--column", "code", "--out", "all").succeeded();

    cli.run("count", "campaign", "site/7.roaring", "--by-name").failed(1, "grouped by", "site");
    assertThat(countByName("campaign", "site", "--assume-same")).containsEntry("7", 3L);
    assertThat(countByName("campaign", "all")).containsEntry("7", 1L).hasSize(3);
    assertThat(count("campaign", "site")).isEqualTo(3);
  }

  @Test
  void groupsThatAreCodesAreMergedAsCodesAre(TestCluster cluster) throws Exception {
    List<String> byShop = List.of("--column", "user_code", "--by", "shop_code");
    write("t.csv", "user,shop\nann,paris\n");
    for (String day : List.of("mon", "tue")) {
      create(cluster, new Model());
      run("load", "t.csv", "--column", "shop", "--out", "shops-" + day).succeeded();
    }
    Files.copy(folder.resolve("shops-mon/t.csv"), folder.resolve("shops-wed.csv"));
    create(cluster, new Model());
    for (String day : List.of("mon", "tue", "wed.csv")) {
      run("load", "shops-" + day, "--column", "user", "--out", "coded-" + day).succeeded();
      cli.run("bitmap", "coded-" + day, byShop, "--out", day).succeeded();
    }

    cli.run("bitmap", "coded-mon", "coded-tue", byShop, "--assume-same", "--out", "x")
        .failed(1, "different dictionaries");
    cli.run("bitmap", "coded-mon", "coded-wed.csv", byShop, "--out", "x")
        .failed(1, "groups", "no mark");
    cli.run("count", "mon", "tue", "--by-name", "--assume-same")
        .failed(1, "different dictionaries");
    cli.run("count", "mon", "wed.csv", "--by-name").failed(1, "groups", "no mark");
    assertThat(countByName("mon", "wed.csv", "--assume-same")).isEqualTo(Map.of("1", 1L));
    assertThat(count("mon", "tue")).isEqualTo(1);
  }

  @Test
  void aMarkedCopyKeepsItsGrouping(TestCluster cluster) throws Exception {
    create(cluster, new Model());
    String shops = dictionary;
    create(cluster, new Model());
    write("t.csv", "user,shop\nann,paris\n");
    run("load", "t.csv", "--column=user", "--also=" + shops + "=shop", "--out=coded").succeeded();
    for (String by : List.of("shop_code", "user_code")) {
      cli.run("bitmap", "coded", "--column=user_code", "--by=" + by, "--out=plain/" + by)
          .succeeded();
    }
    for (String by : List.of("shop_code", "user_code")) {
      run("mark", "plain/" + by, "--assume-same", "--out=marked/" + by).succeeded();
    }
    cli.run("count", "marked", "--by-name").failed(1, "grouped by", "shop_code");
    cli.run("count", "marked", "--by-name", "--assume-same").failed(1, "different dictionaries");
    assertThat(countByName("marked/shop_code", "plain/shop_code")).isEqualTo(Map.of("1", 1L));
    run("mark", "plain", "--assume-same", "--out=both").failed(1, "Mark each grouping by itself");
  }

  @Test
  void twoSpellingsOfAGroupAreOneOrTwoOnlyOnTheUsersWord() throws Exception {
    String id = "0000000a-aaaa-4bbb-8ccc-dddddddddddd";
    for (List<String> each :
        List.of(
            List.of("integer", "7", "7.0"),
            List.of("uuid", id, id.replace('a', 'A')),
            List.of("boolean", "true", "True"),
            List.of("time", "2026-01-05 00:00:00", "2026-01-05T01:00:00.000+01:00"))) {
      String kind = each.get(0);
      write("a.csv", "g,code\n%s,1\n%<s,2\nother,1\n".formatted(each.get(1)));
      write("b.csv", "g,code\n%s,2\n%<s,3\n".formatted(each.get(2)));
      cli.run("bitmap", "a.csv", "b.csv", BY_GROUP, "--out", kind + "/both")
          .failed(1, each.get(2), "--as " + kind);
      cli.run("bitmap", "a.csv", "b.csv", BY_GROUP, "--out", kind + "/both", "--as", kind)
          .succeeded();
      Map<String, Long> merged = Map.of(each.get(1), 3L, "other", 1L);
      assertThat(countByName(kind + "/both")).isEqualTo(merged);

      cli.run("bitmap", "b.csv", BY_GROUP, "--as", "bytes", "--out", kind + "/b").succeeded();
      cli.run("count", kind, "--by-name").failed(1, each.get(2), "--as " + kind);
      assertThat(countByName(kind, "--as", kind)).isEqualTo(merged);
      assertThat(countByName(kind, "--as", "bytes")).containsEntry(each.get(2), 2L).hasSize(3);
    }
  }

  @Test
  void jsonsBooleansAndFloatsNameGroups() throws Exception {
    write("t.jsonl", "{\"g\":true,\"code\":1}\n{\"g\":7.0,\"code\":1}\n{\"g\":7,\"code\":2}\n");
    cli.run("bitmap", "t.jsonl", BY_GROUP, "--as", "integer", "--out", "out").succeeded();
    assertThat(countByName("out")).isEqualTo(Map.of("true", 1L, "7", 2L));
  }

  @Test
  void aBitmapDecodesToItsStrings(TestCluster cluster) throws Exception {
    create(cluster, new Model(Long.SIZE, (1L << 32) - 20_000));
    loadAndCheck(users(100_000, 0, 60_000));
    List<String> audience = users(40_000, 0, 70_000);
    loadAndCheck(audience);
    List<String> expected = new ArrayList<>(audience.stream().distinct().toList());
    expected.sort(
        (a, b) -> Long.compare(Long.parseLong(model.code(a)), Long.parseLong(model.code(b))));

    cli.run("bitmap", "load-2", "--out", "b", "--format", "clickhouse").succeeded();
    run("decode", "b", "--out", "text").succeeded();
    assertThat(lines("text/@all.txt")).isEqualTo(expected);
    assertThat(run("decode", "b", "--to", "csv", "--out", "-").succeeded().out())
        .isEqualTo(
            expected.stream()
                .map(v -> v + "," + model.code(v))
                .collect(joining("\n", "value,code\n", "\n")));
    run("decode", "b", "--to", "parquet", "--out", "table").succeeded();
    cli.run("bitmap", "table", "--column", "code", "--out", "again").succeeded();
    assertThat(count("again", "b")).isEqualTo(count("again")).isEqualTo(expected.size());
    run("decode", "b", "--version", 1, "--out", "early").failed(1, "is not in version 1");

    run("load", write("odd.csv", "v\n\"a\nb\"\n"), "--column", "v", "--out", "odd").succeeded();
    cli.run("bitmap", "odd", "--column", "v_code", "--out", "c").succeeded();
    run("decode", "c", "--out", "lines").failed(1, "line break", "CSV");
    assertWroteNothing("lines");
  }
}
