package dev.permacode.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Page;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** bitmap --table, and the questions that count and decode answer from such tables. */
final class BitmapTablesTest extends Workbench {
  private static final String PYTHON = "PERMACODE_PYTHON";

  private record Event(int day, int campaign, String country, long code) {}

  private final List<Event> events = new ArrayList<>();

  @BeforeEach
  void needNoCluster() {
    cli = Cli.in(folder);
  }

  private void table(String input, String out, String... by) throws Exception {
    List<String> groups = Stream.of(by).map(name -> "--by=" + name).toList();
    cli.run("bitmap", input, "--column", "code", groups, "--table", "--out", out).succeeded();
  }

  private String count(Object... args) throws Exception {
    return cli.run("count", List.of(args)).succeeded().out();
  }

  private Set<Long> codes(Predicate<Event> chosen) {
    return events.stream().filter(chosen).map(Event::code).collect(toSet());
  }

  private void writeDays() throws Exception {
    Random random = new Random(1);
    for (int day = 8; day <= 11; day++) {
      StringBuilder text = new StringBuilder("campaign,country,code\n");
      for (int row = 0; row < 60_000; row++) {
        long code =
            random.nextBoolean()
                ? 1 + random.nextInt(30_000)
                : 1 + 999_331L * random.nextInt(20_000);
        Event event =
            new Event(
                day,
                random.nextInt(1 + random.nextInt(12)),
                random.nextBoolean() ? "de" : "fr",
                code);
        events.add(event);
        text.append(event.campaign + "," + event.country + "," + code + "\n");
      }
      table(write(day + ".csv", text.toString()), "tables/day=" + day, "campaign", "country");
    }
  }

  @Test
  void thePageRuns(TestCluster cluster) throws Exception {
    Page.read("docs/tables.md").runShell(cluster.cli(folder));
  }

  @Test
  void everyAnswerIsThatOfTheRows() throws Exception {
    writeDays();
    assertThat(count("tables")).isEqualTo(codes(_ -> true).size() + "\n");
    assertThat(count("tables", "--where", "day>9", "--where", "country != 'de'"))
        .isEqualTo(codes(it -> it.day > 9 && it.country.equals("fr")).size() + "\n");
    assertThat(count("tables", "--where", "day=12")).isEqualTo("0\n");

    StringBuilder kept = new StringBuilder();
    StringBuilder byBoth = new StringBuilder();
    for (int campaign : IntStream.range(0, 12).toArray()) {
      Set<Long> users = new HashSet<>(codes(it -> it.campaign == campaign && it.day <= 9));
      users.retainAll(codes(it -> it.campaign == campaign && it.day == 10));
      users.removeAll(
          codes(it -> it.campaign == campaign && it.day == 11 && it.country.equals("de")));
      kept.append(campaign + "\t" + users.size() + "\n");
      for (String country : List.of("de", "fr")) {
        int size = codes(it -> it.campaign == campaign && it.country.equals(country)).size();
        byBoth.append(campaign + "\t" + country + "\t" + size + "\n");
      }
    }
    List<String> sets =
        Stream.of("a:day=8", "b:day=9", "c:day=10", "d:day=11", "d:country=de")
            .map(set -> "--set=" + set)
            .toList();
    assertThat(count("tables", sets, "--of", "((a | b) & c) - d", "--by", "campaign"))
        .isEqualTo(kept.toString());

    cli.run("bitmap", "tables", "--by", "country", "--by", "campaign", "--table", "--out", "month")
        .succeeded();
    assertThat(count("month", "--by", "campaign", "--by", "country")).isEqualTo(byBoth.toString());
    assertThat(cli.run("count", "month", "--by", "campaign", "--top", 1, "--json").json())
        .hasToString(
            "[{\"group\":{\"campaign\":\"0\"},\"count\":%d}]",
            codes(it -> it.campaign == 0).size());
    cli.run("bitmap", "month", "--by", "country", "--out", "files").succeeded();
    assertThat(count("files", "--by-name")).isEqualTo(count("tables", "--by", "country"));
  }

  @Test
  void aKindHoldsOnlyForTheColumnThatItNames() throws Exception {
    String rows = write("a.csv", "bid,app,code\n0.5,1.1,1\n0.50,1.10,2\n0.5,1.10,3\n");
    var bitmap =
        List.of("bitmap", rows, "--column=code", "--by=bid", "--by=app", "--table", "--out=t");
    cli.run(bitmap).failed(1, "Make them one with --as bid=number");
    cli.run(bitmap, "--as", "number").failed(2, "say which");
    cli.run(bitmap, "--as", "bids=number").failed(2, "no --by");
    cli.run(bitmap, "--as", "bid=number").failed(1, "--as app=bytes");
    cli.run(bitmap, "--as", "bid=number", "--as", "app=bytes").succeeded();

    assertThat(count("t", "--by=bid", "--by=app", "--as", "app=bytes"))
        .isEqualTo("0.5\t1.1\t1\n0.5\t1.10\t2\n");
    cli.run("count", "t", "--where", "bid=0.50", "--where", "app=1.1", "--as", "bid=number")
        .failed(1, "--as app=bytes");
  }

  @Test
  void spellingsAndComparisonsAreNotGuessed() throws Exception {
    table(
        write("a.csv", "g,dt,code\n7,2026-01-05,1\n,2026-01-05,2\n8,2026-01-05,\n"),
        "t/a",
        "g",
        "dt");
    table(write("b.csv", "g,dt,code\n7.0,2026-01-12,3\nnone,2026-01-12,4\n"), "t/b", "g", "dt");
    assertThat(count("t/a", "--by", "g")).isEqualTo("7\t1\n8\t0\n@null\t1\n");
    assertThat(count("t/a", "--where", "g!=8")).isEqualTo("1\n");

    cli.run("count", "t", "--by", "g").failed(1, "spell the same integer");
    cli.run("count", "t", "--where", "g=7").failed(1, "spell the same integer");
    assertThat(count("t", "--where", "g=7", "--as", "integer")).isEqualTo("2\n");
    assertThat(count("t", "--where", "g=7", "--as", "bytes")).isEqualTo("1\n");
    cli.run("count", "t", "--where", "g>5").failed(1, "compares numbers, and 'none' is not one");
    cli.run("count", "t", "--where", "dt<2026-1-9").failed(1, "compares times");
    cli.run("count", "t", "--where", "dt<2026-01-05T07:00").failed(1, "inside the day");
    assertThat(count("t", "--where", "dt<2026-01-06T07:00")).isEqualTo("2\n");

    cli.run("count", "t", "--where", "site=1").failed(1, "no column \"site\"");
    cli.run("count", "t", "--where", "g==7").failed(2, "a column, one of");
    cli.run("count", "t", "--set", "a:g=8").failed(2, "--of");
    cli.run("count", "t", "--set", "a:g=8", "--of", "a & b").failed(2, "No --set is named b");
    cli.run("count", "t", "--set", "a:g=8", "--of", "a - a & a").failed(2, "brackets");
    cli.run("count", "t", "--column", "g").failed(1, "not a Roaring bitmap");
  }

  @Test
  void anEmptyNameIsNeitherAboveNorBelowANumberOrATime() throws Exception {
    table(write("a.csv", "code\n1\n2\n"), "t/campaign=/dt=");
    table(write("b.csv", "code\n3\n"), "t/campaign=7/dt=2026-01-05");

    assertThat(count("t", "--where", "campaign<9")).isEqualTo("1\n");
    assertThat(count("t", "--where", "dt<=2026-01-05")).isEqualTo("1\n");
    assertThat(count("t", "--where", "campaign=''")).isEqualTo("2\n");
    assertThat(count("t", "--where", "campaign<a", "--as=bytes")).isEqualTo("3\n");
  }

  @Test
  void listsSpansAndPairsAreThoseOfTheRows() throws Exception {
    writeDays();
    assertThat(count("tables", "--where=campaign in (0, 3,'11')", "--where=day not in (8, 10)"))
        .isEqualTo(
            codes(it -> Set.of(0, 3, 11).contains(it.campaign) && it.day % 2 == 1).size() + "\n");

    StringBuilder curve = new StringBuilder();
    for (int day : List.of(9, 10, 11)) {
      for (String country : List.of("de", "fr")) {
        Set<Long> kept = new HashSet<>(codes(it -> it.day == 8 && it.country.equals(country)));
        kept.retainAll(codes(it -> it.day == day && it.country.equals(country)));
        curve.append(day + "\t" + country + "\t" + kept.size() + "\n");
      }
    }
    assertThat(
            count(
                "tables",
                "--set=a:day=8",
                "--set=b:day>8",
                "--of=a & b",
                "--span=a:day",
                "--by=day",
                "--by=country"))
        .isEqualTo(curve.toString());

    // The last campaigns are so small that their members are looked up.
    Map<String, BiConsumer<Set<Long>, Set<Long>>> operators =
        Map.of("&", Set::retainAll, "|", Set::addAll, "-", Set::removeAll);
    for (var operator : operators.entrySet()) {
      StringBuilder overlaps = new StringBuilder();
      for (int campaign : IntStream.range(1, 12).toArray()) {
        Set<Long> users = new HashSet<>(codes(it -> it.campaign == 0));
        operator.getValue().accept(users, codes(it -> it.campaign == campaign && it.day == 9));
        overlaps.append(campaign + "\t" + users.size() + "\n");
      }
      assertThat(
              count(
                  "tables",
                  "--set=a:campaign=0",
                  "--set=b:campaign>0",
                  "--set=b:day=9",
                  "--of=a" + operator.getKey() + "b",
                  "--span=a:campaign",
                  "--by=campaign"))
          .isEqualTo(overlaps.toString());
    }

    StringBuilder pairs = new StringBuilder();
    for (String country : List.of("de", "fr")) {
      List<Set<Long>> sets =
          IntStream.range(0, 12)
              .mapToObj(
                  campaign -> codes(it -> it.campaign == campaign && it.country.equals(country)))
              .toList();
      for (int one = 0; one < 12; one++) {
        for (int other = one + 1; other < 12; other++) {
          long both = sets.get(one).stream().filter(sets.get(other)::contains).count();
          pairs.append(country + "\t" + one + "\t" + other + "\t" + both + "\n");
        }
      }
    }
    assertThat(count("tables", "--by=country", "--pairs=campaign")).isEqualTo(pairs.toString());
    assertThat(count("tables", "--pairs=campaign", "--top=1", "--json"))
        .startsWith("[{\"group\":{},\"pair\":[\"0\",\"1\"],\"count\":");
  }

  @Test
  void aSpanningSetIsHeldToTheOthersSpellings() throws Exception {
    table(write("a.csv", "c,code\nDE,1\n"), "t/dt=1", "c");
    table(write("b.csv", "c,code\nde,1\n"), "t/dt=2", "c");
    List<String> curve =
        List.of("--set=a:dt=1", "--set=b:dt>1", "--of=a&b", "--span=a:dt", "--by=dt", "--by=c");
    cli.run("count", "t", curve).failed(1, "spell the same");
    assertThat(count("t", curve, "--as=c=text")).isEqualTo("2\tde\t1\n");
    cli.run("count", "t", curve, "--span=b:dt").failed(2, "At least one set");
  }

  @Test
  void keepingSpellingsApartLeavesNumbersInOrder() throws Exception {
    table(write("a.csv", "n,code\n9,1\n10,2\n10,3\n8,4\n"), "t", "n");
    assertThat(count("t", "--where=n<9", "--as=n=bytes")).isEqualTo("1\n");
  }

  @Test
  void partOfATableDoesNotSumUpItsRows() throws Exception {
    String codes =
        LongStream.rangeClosed(1, 2_000_000)
            .mapToObj(n -> Long.toString(n << 16))
            .collect(joining("\n"));
    table(write("rows/a.csv", "code\n" + codes), "t/dt=1");
    table(write("more/a.csv", "code\n1\n"), "t/dt=2");
    String first = "t/dt=1/bitmaps-00000.parquet";
    for (String requirement : List.of("--made-from=rows", "--require=dt=1..1")) {
      cli.run("count", first, requirement).failed(1, "1 of the 2 files");
      assertThat(count("t/dt=1", requirement)).isEqualTo("2000000\n");
    }
    cli.run("count", first).failed(1, "1 of the 2 files");
    cli.run("bitmap", first, "--table", "--out=rolled").failed(1, "1 of the 2 files");
    assertThat(count(first, "t/dt=2", "--require=dt=2..2")).isEqualTo("1\n");
  }

  @Test
  void anEqualFolderDoesNotStandInForOneThatHasGone() throws Exception {
    for (String day : List.of("plain/mon", "plain/tue", "rows/dt=1/x", "rows/dt=2/x")) {
      Path file = folder.resolve(write(day + "/a.csv", "code\n1\n"));
      Files.setLastModifiedTime(file, FileTime.fromMillis(1_000_000));
    }
    table("plain/mon", "p/dt=1");
    table("plain/tue", "p/dt=2");
    table("rows/dt=1", "t/dt=1");
    assertThat(count("p", "--made-from=plain")).isEqualTo("1\n");
    assertThat(count("t", "--made-from=rows", "--require=dt=1..1")).isEqualTo("1\n");
    Files.delete(folder.resolve("plain/tue/a.csv"));
    Files.delete(folder.resolve("rows/dt=1/x/a.csv"));
    cli.run("count", "p", "--made-from=plain").failed(1, "it is stale");
    cli.run("count", "t", "--made-from=rows", "--require=dt=1..1").failed(1, "it is stale");
  }

  @Test
  void equalFoldersEachNeedATable() throws Exception {
    for (String day : List.of("rows/dt=1", "rows/dt=2", "plain/mon", "plain/tue")) {
      Path file = folder.resolve(write(day + "/a.csv", "code\n1\n"));
      Files.setLastModifiedTime(file, FileTime.fromMillis(1_000_000));
    }
    table("plain/mon", "p/dt=1");
    cli.run("count", "p", "--made-from=plain").failed(1, "no table sums up");
    table("rows/dt=1", "t/dt=1");
    cli.run("count", "t", "--made-from=rows").failed(1, "no table sums up", "dt=2");
    cli.run("count", "t", "--made-from=rows/dt=2").failed(1, "it is stale");
    table("rows/dt=2", "t/dt=2");
    Files.move(folder.resolve("rows"), folder.resolve("moved"));
    assertThat(count("t", "--made-from=moved")).isEqualTo("1\n");
  }

  @Test
  void aFoldersNameDoesNotExcuseATableWithItsOwnColumn() throws Exception {
    List<String> count = List.of("count", "t", "--require=dt=1..1", "--made-from=rows");
    table(write("rows/dt=1/a.csv", "dt,code\n1,1\n"), "t/dt=1", "dt");
    write("rows/dt=2/a.csv", "dt,code\n1,2\n2,1\n");
    cli.run(count).failed(1, "no table sums up", "dt=2");
    table("rows/dt=2", "t/dt=2", "dt");
    assertThat(cli.run(count).succeeded().out()).isEqualTo("2\n");
    write("rows/dt=2/a.csv", "dt,code\n2,1\n");
    cli.run(count).failed(1, "it is stale");
  }

  @Test
  void onlyAFolderThatIsPlainlyOutsideTheRangeNeedsNoTable() throws Exception {
    String hour = "hour=2026-09-01T07:00";
    table(write("rows/" + hour + "/a.csv", "code\n1\n"), "t/" + hour);
    write("rows/hour=2026-09-01T08:00/a.csv", "code\n2\n");
    assertThat(count("t", "--require=" + hour, "--made-from=rows")).isEqualTo("1\n");
    for (String unclear : List.of("hour=07", "hour=2026-09-01")) {
      Path late = folder.resolve(write("rows/" + unclear + "/a.csv", "code\n3\n"));
      cli.run("count", "t", "--require=" + hour, "--made-from=rows")
          .failed(1, "no table sums up", unclear);
      Files.delete(late);
    }
  }

  @Test
  void aRequiredRangeIsRefusedIfAnHourIsMissingOrStale() throws Exception {
    for (String hour : List.of("05/hour=22", "05/hour=23", "06/hour=22", "07/hour=22")) {
      String code = hour.replaceAll("\\D", "").substring(1);
      write("rows/dt=2026-01-" + hour + "/a.csv", "c,code\nde," + code + "\n");
      table("rows/dt=2026-01-" + hour, "t/dt=2026-01-" + hour, "c");
    }
    String days = "--require=dt=2026-01-05..2026-01-06";
    assertThat(count("t", days, "--made-from=rows")).isEqualTo("3\n");
    cli.run("count", "t", days, "--require=hour=22..23")
        .failed(1, "1 of the 4", "dt=2026-01-06 hour=23");
    cli.run("count", "t", "--require=dt=2026-01-04..2026-01-08")
        .failed(1, "dt=2026-01-04, dt=2026-01-08");
    cli.run("count", "t", "--require=dt=2026-01-06..2026-01-05").failed(2, "rising range");

    write("rows/dt=2026-01-06/hour=23/a.csv", "c,code\n");
    cli.run("count", "t", days, "--made-from=rows").failed(1, "no table sums up", "hour=23");
    table("rows/dt=2026-01-06/hour=23", "t/dt=2026-01-06/hour=23", "c");
    assertThat(count("t", days, "--require=hour=22..23", "--made-from=rows")).isEqualTo("3\n");

    write("rows/dt=2026-01-05/hour=22/late.csv", "c,code\nde,9\n");
    cli.run("count", "t", days, "--made-from=rows").failed(1, "it is stale");
    assertThat(count("t", "--require=dt=2026-01-06..2026-01-07", "--made-from=rows"))
        .isEqualTo("2\n");

    table(
        write(
            "times.csv",
            "at,code\n2026-01-05 23:00:00,1\n2026-01-06 00:00:00,2\n2026-01-06 02:00:00,3\n"),
        "times",
        "at");
    assertThat(count("times", "--require=at=2026-01-05T23:00..2026-01-06T00:00")).isEqualTo("2\n");
    assertThat(count("times", "--require=at=2026-01-06")).isEqualTo("2\n");
    cli.run("count", "times", "--require=at=2026-01-06T00:00..2026-01-06T02:00")
        .failed(1, "at=2026-01-06T01:00");
  }

  @Test
  void groupsThatAreCodesAreLabelledByTheirOwnDictionaryAlone(TestCluster cluster)
      throws Exception {
    create(cluster, new Model());
    String sites = dictionary;
    run("load", write("a.csv", "site\nweb\napp\nshop\n"), "--column=site", "--out=coded")
        .succeeded();
    cli.run("bitmap", "coded", "--column=site_code", "--by=site_code", "--table", "--out=t")
        .succeeded();
    assertThat(count("t", "--by=site_code", "--label=site_code=" + sites))
        .isEqualTo("app\t1\nshop\t1\nweb\t1\n");

    create(cluster, new Model());
    run("load", "a.csv", "--column=site").succeeded();
    cli.run("count", "t", "--by=site_code", "--label=site_code=" + dictionary)
        .failed(1, "different dictionaries");
    table(write("bare.csv", "site,code\n1,1\n"), "bare", "site");
    cli.run("count", "bare", "--by=site", "--label=site=" + sites).failed(2, "no mark");
  }

  @Test
  void aColumnOfCodesIsNotComparedWithAValue(TestCluster cluster) throws Exception {
    create(cluster, new Model());
    run("load", write("a.csv", "site\nweb\n"), "--column=site", "--out=coded").succeeded();
    cli.run("bitmap", "coded", "--column=site_code", "--by=site_code", "--table", "--out=t")
        .succeeded();

    cli.run("count", "t", "--where", "site_code=web").failed(1, "holds codes", "permacode encode");
    assertThat(count("t", "--where", "site_code=1")).isEqualTo("1\n");
  }

  @Test
  void aLoneIntegerInAnotherSpellingIsRefusedInEveryColumn() throws Exception {
    String rows = write("a.csv", "site,campaign,code\nweb,7.0,1\nweb,,2\n");
    var bitmap =
        List.of(
            "bitmap", rows, "--column=code", "--by=site", "--by=campaign", "--table", "--out=t");
    cli.run(bitmap).failed(1, "'7.0' is not in the usual spelling", "--as campaign=integer");
    cli.run(bitmap, "--as", "campaign=integer").succeeded();
    assertThat(count("t", "--by=campaign")).isEqualTo("7\t1\n@null\t1\n");

    table(write("b.csv", "hour,code\n09,1\n10,2\n"), "padded", "hour");
    assertThat(count("padded", "--by=hour")).isEqualTo("09\t1\n10\t1\n");
  }

  @Test
  void onlyAFoldersNameExcusesAFileFromItsChecksum() throws Exception {
    table(write("7.csv", "country,code\nde,1\n"), "t/hour=7", "country");
    table(write("8.csv", "country,code\nfr,2\n"), "t/hour=8", "country");
    Path file = folder.resolve("t/hour=8/bitmaps-00000.parquet");
    String bytes = Files.readString(file, ISO_8859_1);
    assertThat(bytes).contains("made-from");
    Files.writeString(file, bytes.replace("made-from", "made-FROM"), ISO_8859_1);

    cli.run("count", "t", "--where", "country=de").failed(1, "bitmaps-00000.parquet");
    cli.run("count", "t", "--set=a:hour=7", "--set=b:country=es", "--of=a|b")
        .failed(1, "bitmaps-00000.parquet");
    assertThat(count("t", "--where", "country=de", "--where", "hour=7")).isEqualTo("1\n");
  }

  @Test
  void anotherDaysTableIsNotReplacedUnasked() throws Exception {
    table(write("mon.csv", "code\n1\n2\n"), "t");
    table("mon.csv", "t");
    cli.run("bitmap", write("tue.csv", "code\n3\n"), "--column=code", "--table", "--out=t")
        .failed(1, "other PATHs", "--overwrite");
    assertThat(count("t")).isEqualTo("2\n");
  }

  @Test
  void aTableOfLostVersionsIsMarkedAfreshOnceItsCodesAreImported(TestCluster cluster)
      throws Exception {
    create(cluster, new Model());
    run("backup", "--to", "backup").succeeded();
    run("load", write("a.csv", "site,user\nx,ann\ny,bob\n"), "--column=user", "--out=coded/a")
        .succeeded();
    cli.run("bitmap", "coded/a", "--column=user_code", "--by=site", "--table", "--out=old")
        .succeeded();
    run("drop", "--confirm", dictionary).succeeded();
    run("restore", "--from", "backup").succeeded();
    run("mark", "old", "--assume-same", "--out=t/a").failed(1, "old");
    run("import", "coded/a", "--column=user", "--code-column=user_code").succeeded();
    run("resume").succeeded();
    run("load", write("b.csv", "site,user\nx,ann\nx,eve\n"), "--column=user", "--out=coded/b")
        .succeeded();
    cli.run("bitmap", "coded/b", "--column=user_code", "--by=site", "--table", "--out=t/b")
        .succeeded();
    cli.run("count", "old", "t/b").failed(1, "histor");

    run("mark", "old", "--assume-same", "--out=t/a").succeeded();
    assertThat(count("t", "--by=site")).isEqualTo("x\t2\ny\t1\n");
    assertThat(run("decode", "t/a", "--where=site=y", "--out", "-").succeeded().out())
        .isEqualTo("bob\n");
    create(cluster, new Model());
    run("mark", "old", "--assume-same", "--out=other").failed(1, "different dictionaries");
  }

  @Test
  void rowGroupsThatAreSkippedStillHaveTheirNamesJudged() throws Exception {
    Random random = new Random(2);
    StringBuilder text = new StringBuilder("campaign,country,code\n");
    for (int row = 0; row < 300_000; row++) {
      Event event =
          new Event(
              0,
              1000 + random.nextInt(3000),
              random.nextBoolean() ? "de" : "fr",
              1 + 9_999_331L * random.nextInt(20_000));
      events.add(event);
      text.append(event.campaign + "," + event.country + "," + event.code + "\n");
    }
    text.append("3999,FR,1\n");
    cli.run(
            "bitmap",
            write("rows.csv", text.toString()),
            "--column=code",
            "--by=campaign",
            "--by=country",
            "--as=country=bytes",
            "--table",
            "--out=t")
        .succeeded();

    assertThat(count("t", "--where=campaign in (1001, 2500, 2501, 3998)", "--by=campaign"))
        .isEqualTo(
            IntStream.of(1001, 2500, 2501, 3998)
                .mapToObj(one -> one + "\t" + codes(it -> it.campaign == one).size() + "\n")
                .collect(Collectors.joining()));
    Set<Long> late = new HashSet<>(codes(it -> it.campaign > 3900 && it.country.equals("de")));
    late.removeAll(codes(it -> it.campaign < 1100));
    assertThat(
            count(
                "t",
                "--set=a:campaign>3900",
                "--set=a:country=de",
                "--set=b:campaign<1100",
                "--of=a - b"))
        .isEqualTo(late.size() + "\n");
    cli.run("count", "t", "--where=campaign=1001", "--where=country=fr").failed(1, "FR");
  }

  @Test
  void tablesOfTwoDictionariesAreNotMixed(TestCluster cluster) throws Exception {
    List<String> dictionaries = new ArrayList<>();
    for (String name : List.of("a", "b")) {
      create(cluster, new Model());
      dictionaries.add(dictionary);
      run("load", write(name + ".txt", List.of(name)), "--out", "coded/" + name).succeeded();
      cli.run("bitmap", "coded/" + name, "--table", "--out", "t/" + name).succeeded();
    }
    cli.run("count", "t").failed(1, "different dictionar");
    cli.run("bitmap", "t", "--table", "--out", "both").failed(1, "different dictionar");
    Files.copy(folder.resolve("t/a/bitmaps-00000.parquet"), folder.resolve("away.parquet"));
    run("decode", "away.parquet", "--out", "-").failed(1, "different dictionary");
    assertThat(
            cli.run("decode", dictionaries.getFirst(), "away.parquet", "--out", "-")
                .succeeded()
                .out())
        .isEqualTo("a\n");
  }

  @Test
  @EnabledIfEnvironmentVariable(named = PYTHON, matches = ".+")
  void norAreTheirCellsOnceTheMarksAreGone(TestCluster cluster) throws Exception {
    for (String name : List.of("a", "b")) {
      create(cluster, new Model());
      run("load", write(name + ".txt", List.of(name)), "--out", "coded/" + name).succeeded();
      cli.run("bitmap", "coded/" + name, "--table", "--out", name).succeeded();
    }
    String script =
        """
        import pathlib, pyarrow as pa, pyarrow.parquet as pq, pyroaring
        a, b = pq.read_table("a"), pq.read_table("b")
        pq.write_table(pa.concat_tables([a, b]), "joined.parquet")
        for name, table in ("a", a), ("b", b):
            pq.write_table(table.replace_schema_metadata(), name + ".parquet")
            cell = table["bitmap"][0].as_py()
            assert list(pyroaring.BitMap64.deserialize(cell)) == [1]
            assert table.schema.metadata[b"permacode.mark.bitmap"][:16].decode() == cell[-16:-8].hex()
            pathlib.Path(name + ".roaring").write_bytes(cell)
        """;
    cli.launchedBy(System.getenv(PYTHON)).run("-c", script).succeeded();
    table(write("bare.csv", "code\n2\n"), "bare");
    cli.run("bitmap", "a.parquet", "bare", "--table", "--out=rolled").succeeded();
    assertThat(count("rolled", "a", "--assume-same")).isEqualTo("2\n");
    for (String name : List.of("a", "b")) {
      cli.run("bitmap", name + ".parquet", "--out=files-" + name).succeeded();
    }
    assertThat(count("files-a")).isEqualTo("1\n");

    for (String mixed :
        List.of(
            "joined.parquet",
            "a.parquet b.parquet",
            "rolled b",
            "a.roaring b.roaring",
            "files-a files-b")) {
      cli.run("count", List.of(mixed.split(" ")), "--assume-same")
          .failed(1, "different dictionaries");
    }
    for (String theirs : List.of("a.parquet", "a.roaring")) {
      run("decode", theirs, "--assume-same", "--out=-").failed(1, "different dictionaries");
    }
  }

  @Test
  @EnabledIfEnvironmentVariable(named = PYTHON, matches = ".+")
  void pyarrowReadsOursAndWeReadIts() throws Exception {
    String rows =
        LongStream.rangeClosed(1, 1_200_000)
            .mapToObj(n -> "big," + n * 4001)
            .collect(joining("\n"));
    table(write("t.csv", "g,code\nsmall,5\n" + rows), "ours", "g");
    cli.run("bitmap", "ours", "--by", "g", "--table", "--out", "rolled").succeeded();
    String script =
        """
        import json, pyarrow as pa, pyarrow.parquet as pq, pyroaring
        table = pq.read_table("rolled")
        cells = [(row["g"], pyroaring.BitMap64.deserialize(row["bitmap"])) for row in table.to_pylist()]
        big = [cell for group, cell in cells if group == "big"]
        assert len(big) > 1 and [n for cell in big for n in cell] == list(range(4001, 4001 * 1200001, 4001))
        [made] = json.loads(table.schema.metadata[b"permacode.made-from"])
        assert made["folder"].endswith("/ours") and made["revision"] == 1, made
        theirs = [pyroaring.BitMap(range(1, 70000)).serialize(), pyroaring.BitMap64([7, 2**40]).serialize(), None]
        pq.write_table(pa.table({"site": [1, 2, 3], "users": theirs}), "theirs.parquet")
        """;
    cli.launchedBy(System.getenv(PYTHON)).run("-c", script).succeeded();
    List<String> theirs = List.of("theirs.parquet", "--column", "users");
    assertThat(count(theirs, "--by", "site")).isEqualTo("1\t69999\n2\t2\n3\t0\n");
    assertThat(count(theirs, "--set=a:site=1", "--set=b:site=2", "--of=a-b")).isEqualTo("69998\n");
    cli.run("bitmap", theirs, "--table", "--out", "all").succeeded();
    assertThat(count("all")).isEqualTo("70000\n");
  }

  @Test
  void aQuestionThatCanOnlyGiveZeroIsRefused() throws Exception {
    table(write("a.csv", "dt,c,code\n1,de,1\n1,de,2\n1,fr,3\n2,de,1\n3,fr,3\n"), "t", "dt", "c");
    for (String refused :
        List.of(
            "--where=c=de --where=C=fr: No row can meet",
            "--where=c=de --where=c!=de: No row can meet",
            "--where=dt>2 --where=dt<=2: No row can meet",
            "--where=dt=1 --set=a:dt=1 --set=b:dt>1 --of=a|b: No row can meet",
            "--where=dt='NULL' --as=integer: is a null",
            "--set=a:dt=1 --set=b:dt>1 --of=a&b --by=dt: --span NAME",
            "--set=a:dt=1 --set=b:dt>=1 --of=b-a --by=c --by=dt: --span NAME",
            "--set=a:c=de --set=b:dt>1 --set=c:dt=1 --of=c|(a&b) --by=c: --span NAME",
            "--set=a:dt=2 --set=b:dt>1 --of=a-b: only give 0",
            "--set=a:dt>2 --set=a:c=fr --set=b:dt>=2 --of=a-b: only give 0",
            "--set=a:dt=1 --set=b:dt=2 --of=(a-b)&b: only give 0")) {
      String[] parts = refused.split(": ", 2);
      cli.run("count", "t", List.of(parts[0].split(" "))).failed(2, parts[1]);
    }

    assertThat(count("t", "--where=dt>=2", "--where=dt<=2", "--where=dt!=3")).isEqualTo("1\n");
    assertThat(count("t", "--where=dt=1", "--where=dt=01", "--as=integer")).isEqualTo("3\n");
    assertThat(count("t", "--set=a:dt<3", "--set=b:dt>1", "--of=a-b")).isEqualTo("1\n");
    assertThat(count("t", "--set=a:c=de", "--set=b:c=fr", "--of=a|b", "--by=c"))
        .isEqualTo("de\t2\nfr\t1\n");
    assertThat(count("t", "--where=c=de", "--set=a:dt=1", "--set=b:dt>1", "--of=a&b", "--by=c"))
        .isEqualTo("de\t1\n");
  }

  @Test
  void aValueOfAnotherTypeThanItsColumnIsRefused() throws Exception {
    String rows =
        "on,dt,hour,c,code\ntrue,2026-01-05,7,7,1\nfalse,2026-01-06,10,NULL,2\ntrue,,7,x,3\n";
    table(write("a.csv", rows), "t", "on", "dt", "hour", "c");
    for (String refused : List.of("on=1", "on!=0", "dt=20260105", "dt=2026-1-5", "hour>=09:00")) {
      // Compared as bytes, each gives a wrong count.
      assertThat(cli.run("count", "t", "--where", refused).failed(1, "is not one").err())
          .doesNotContain("--as");
    }
    cli.run("count", "t", "--where=on=1").failed(1, "such as", "false");
    cli.run("count", "t", "--where=c!=x").failed(1, "may stand for a null");

    assertThat(count("t", "--where=c!=x", "--as=c=text")).isEqualTo("1\n");
    assertThat(count("t", "--where=c=y")).isEqualTo("0\n");
    assertThat(count("t", "--where=hour=noon", "--as=hour=bytes")).isEqualTo("0\n");
  }

  @Test
  void aLabelThatNoCellHasMayBeLeftOutAmongNumbers() throws Exception {
    table(write("a.csv", "n,on,code\n6,0,1\n7,1,2\n10,1,3\n"), "t", "n", "on");

    assertThat(count("t", "--where=n>=7", "--where=n!=all")).isEqualTo("2\n");
    assertThat(count("t", "--set=a:n!=all", "--set=b:n>=7", "--of=a-b")).isEqualTo("1\n");
    for (String refused : List.of("n!=07:00", "n=all", "on!=true")) {
      cli.run("count", "t", "--where", refused).failed(1, "is not one");
    }
  }
}
