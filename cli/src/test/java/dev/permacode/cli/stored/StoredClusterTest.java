package dev.permacode.cli.stored;

import static dev.permacode.cli.stored.MakeStoredJobs.ids;
import static dev.permacode.cli.stored.StoredCluster.filesNamed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.stored.StoredCluster.Answers;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Loaded;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.client.Verification;
import dev.permacode.core.protocol.Version;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.records.Frame;
import dev.permacode.records.WitnessEntry;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** If this fails, fix the product: users have such folders, and they must open forever. */
final class StoredClusterTest extends StoredClusterBench {
  @ParameterizedTest
  @MethodSource("dev.permacode.cli.stored.StoredCluster#all")
  void itOpensAtNewAddressesAndGivesEveryAnswer(StoredCluster stored) throws Exception {
    try (TestCluster cluster = new TestCluster()) {
      copyToFreePorts(stored, cluster);
      StoredCluster.copy(stored.outputs(), folder, ".*");
      start(stored, cluster);
      boolean isEarly = Stream.of("1", "2").map(StoredCluster::ofFormat).anyMatch(stored::equals);
      try (Permacode client = Permacode.connect(cluster.address())) {
        assertThat(client.status().nodes()).hasSize(StoredCluster.NODES);
        for (Answers answers : stored.answers()) {
          Dictionary dictionary = client.dictionary(answers.name());
          assertThat(dictionary.identity()).isEqualTo(answers.identity());
          assertVersions(stored, dictionary, answers);
          answers.versions().forEach(version -> readWhole(dictionary, answers, version));
          loadMore(dictionary, answers);
        }
        Dictionary users = client.dictionary("users");
        Strings seven = Strings.of(List.of("7.0"));
        if (isEarly) {
          // These recorded no spellings, so this one was found by reading the strings.
          assertThatThrownBy(() -> users.load(seven))
              .hasMessageContaining("holds an integer without a point");
        } else {
          // It was created as bytes, and that is remembered.
          long size = users.latest().size();
          assertThat(users.load(seven).codes().array()).containsExactly(size + 1);
        }
      }
      readOutputs(cliOf(cluster), isEarly);
      rerunOutputs(cliOf(cluster), stored);
      // Repair must not have hidden a file that could not be read.
      for (Path log : filesNamed(cluster.folder(), ".*\\.log")) {
        // At new addresses a named witness is not the cluster's until it is resumed.
        assertThat(Files.readString(log).replace("or is empty or damaged, so a restore", ""))
            .doesNotContain("damaged", "checksum");
      }
    }
  }

  private static void startAndKillWhen(TestCluster cluster, Callable<Boolean> due)
      throws Exception {
    cluster.start("--no-wait").succeeded();
    Cli.waitUntil(due);
    cluster.signal("KILL", 0, 1, 2);
    for (int node = 0; node < StoredCluster.NODES; node++) {
      long pid = cluster.pid(node);
      Cli.waitUntil(() -> !TestCluster.isRunning(pid));
    }
  }

  /** All nodes die each time that the first has rewritten a file, and when it begins its index. */
  @ParameterizedTest
  @ValueSource(strings = {"1", "2", "3", "3-0.4.0"})
  void itsFirstStartMayBeKilled(String format) throws Exception {
    StoredCluster stored = StoredCluster.ofFormat(format);
    try (TestCluster cluster = new TestCluster()) {
      copyToFreePorts(stored, cluster);
      for (String name : List.of("catalog/voters", "catalog/log", "data/identity")) {
        Path file = cluster.folder().resolve("node-0").resolve(name);
        Path old = stored.cluster().resolve("node-0").resolve(name);
        startAndKillWhen(
            cluster,
            () -> Files.exists(file) && (Files.notExists(old) || Files.mismatch(old, file) >= 0));
        // Earlier releases go by this label, and refuse the folder.
        assertThat(cluster.folder().resolve("node-0/catalog/voters"))
            .content(StandardCharsets.ISO_8859_1)
            .startsWith("PCVOTER4");
      }
      File data = cluster.folder().resolve("node-0/data").toFile();
      startAndKillWhen(cluster, () -> data.list((_, name) -> name.contains(".index")).length > 0);
      start(stored, cluster);
      try (Permacode client = Permacode.connect(cluster.address())) {
        assertThat(client.status().formatLevel()).isEqualTo(FormatLevel.LAST_FULL_STOP);
        for (Answers answers : stored.answers()) {
          Dictionary dictionary = client.dictionary(answers.name());
          assertVersions(stored, dictionary, answers);
          readWhole(dictionary, answers, answers.versions().getLast());
          loadMore(dictionary, answers);
        }
      }
    }
  }

  /** A fold of such tiny slices writes dozens of files, so nearly any moment is inside one. */
  @ParameterizedTest
  @ValueSource(strings = {"1", "2", "3", "3-0.4.0", "4-0.5.0", "5"})
  void itsFirstFoldsMayBeKilled(String format) throws Exception {
    StoredCluster stored = StoredCluster.ofFormat(format);
    try (TestCluster cluster = new TestCluster()) {
      copyToFreePorts(stored, cluster);
      giveIndexesTheirTimes(cluster);
      StoredCluster.copy(stored.outputs(), folder, ".*");
      if (showsAsACopy(stored)) {
        start(stored, cluster);
        cluster.stop().succeeded();
      }
      cluster.useJavaOptions("-Dpermacode.sliceEntries=16");
      File data = cluster.folder().resolve("node-0/data").toFile();
      List<String> before = List.of(data.list());
      startAndKillWhen(
          cluster,
          () ->
              data.list((_, name) -> name.endsWith(".index") && !before.contains(name)).length > 8);
      cluster.start().succeeded();
      Path log = cluster.folder().resolve("node-0.log");
      try (Permacode client = Permacode.connect(cluster.address())) {
        for (Answers answers : stored.answers()) {
          Dictionary dictionary = client.dictionary(answers.name());
          if (answers.values().size() > 16 * dictionary.shards()) {
            String folded = ".*Folded the index of shard [0-9]+ of '" + answers.name() + "'.*";
            Cli.waitUntil(
                () -> Files.readAllLines(log).stream().anyMatch(it -> it.matches(folded)));
          }
          assertVersions(stored, dictionary, answers);
          readWhole(dictionary, answers, answers.versions().getFirst());
          readWhole(dictionary, answers, answers.versions().getLast());
          loadMore(dictionary, answers);
        }
      }
      assertThat(log)
          .content()
          .contains("Folded the index")
          .doesNotContain("built again", "disagree");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"2", "3", "3-0.4.0", "4", "4-0.5.0", "5", "6"})
  void kindsAndRetiredCodesStillHold(String format) throws Exception {
    StoredCluster stored = StoredCluster.ofFormat(format);
    try (TestCluster cluster = new TestCluster()) {
      copyToFreePorts(stored, cluster);
      StoredCluster.copy(stored.outputs(), folder, ".*");
      start(stored, cluster);
      Cli cli = cliOf(cluster);
      for (String name : List.of("devices", "tablets")) {
        List<String> rows = Files.readAllLines(folder.resolve(name + "/" + name + "-1.csv"));
        List<String[]> cells = rows.stream().skip(1).map(row -> row.split(",", -1)).toList();
        List<String> capitals = cells.stream().map(row -> row[0].toUpperCase(Locale.ROOT)).toList();
        Files.write(folder.resolve("capitals.txt"), capitals);
        assertThat(cli.run("load", name, "capitals.txt", "--out", "-").succeeded().out().lines())
            .isEqualTo(cells.stream().map(row -> row[1]).toList());
        assertThat(cli.run("versions", name, "--json").json().findValues("retired"))
            .map(JsonNode::asLong)
            .isEqualTo(
                // From 0.4.0 on, the alter and the word on the copy are versions too.
                showsAsACopy(stored)
                    ? List.of(0L, 0L, 100L, 0L, 0L, 0L)
                    : List.of(0L, 100L, 0L, 0L));
        cli.run("bitmap", name, "--column", "id_code", "--out", name + "-seen").succeeded();
        assertThat(cli.run("count", name + "-seen").succeeded().out()).isEqualTo("60\n");
      }
    }
  }

  @Test
  void everyKindOfOutputFolderIsReadAndAdopted() throws Exception {
    StoredCluster stored = StoredCluster.ofFormat("3-0.4.0");
    try (TestCluster cluster = new TestCluster()) {
      copyToFreePorts(stored, cluster);
      StoredCluster.copy(stored.outputs(), folder, ".*");
      start(stored, cluster);
      Cli cli = cliOf(cluster);
      readEveryJob(cli);
      cli.run("adopt", "jobs").failed(1, "load killed", "permacode forget");
      Path claim = filesNamed(folder.resolve("jobs/unfinished"), ".*\\.claim").getFirst();
      Files.move(claim.getParent(), folder.resolve("unfinished-job"));
      cli.run("adopt", "jobs").succeeded();
      assertThat(cli.run("adopt", "jobs", "--json").json().get("folders").asInt()).isZero();
      Files.move(folder.resolve("unfinished-job"), claim.getParent());
      readEveryJob(cli);

      cli.run("forget", claim).succeeded();
      cli.run("adopt", "jobs/unfinished").succeeded();
      assertThat(idsIn(cli, "unfinished")).isEqualTo(ids(110, 120));
      rerunAdoptedJobs(cli);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"4", "4-0.5.0", "5", "6"})
  void whatFormat4AddedStillHolds(String format) throws Exception {
    StoredCluster stored = StoredCluster.ofFormat(format);
    try (TestCluster cluster = new TestCluster()) {
      copyToFreePorts(stored, cluster);
      StoredCluster.copy(stored.outputs(), folder, ".*");
      start(stored, cluster);
      Cli cli = cliOf(cluster);

      readEveryJob(cli);
      try (Permacode client = Permacode.connect(cluster.address())) {
        Dictionary ticks = client.dictionary("ticks");
        assertThat(ticks.at(100).find(Strings.of(StoredCluster.TICKS)).array())
            .isEqualTo(
                Arrays.copyOf(
                    LongStream.rangeClosed(1, 100).toArray(), StoredCluster.TICKS.size()));
      }
      readMoved(cli);
      cli.run("drop", "moved", "--confirm", "moved").succeeded();
      cli.run("restore", "moved", "--from", "backup").succeeded();
      readMoved(cli);
    }
  }

  /** A spelling's style is followed by its text's tag and length. A sealed text starts with @. */
  private static boolean hasAPrefixInPlainText(TestCluster cluster) throws Exception {
    return Cli.in(cluster.folder())
            .launchedBy("bash", "-c", "LC_ALL=C grep -aqs 'PREFIX\".[^@]' node-*/catalog/*")
            .run()
            .status()
        == 0;
  }

  @ParameterizedTest
  @ValueSource(strings = {"4-0.5.0", "5", "6"})
  void itsWitnessHoldsAndErasuresOutlastAnUpgradeAndARestart(String format) throws Exception {
    StoredCluster stored = StoredCluster.ofFormat(format);
    try (TestCluster cluster = new TestCluster()) {
      copyToFreePorts(stored, cluster);
      StoredCluster.copy(stored.outputs(), folder, ".*");
      if (stored.format() < 6) {
        Path entry = filesNamed(folder.resolve("witness"), ".*entry").getFirst();
        assertThat(
                Frame.decode(WitnessEntry.class, Files.readAllBytes(entry), "entry").dictionaries())
            .hasSize(9);
      }
      assertThat(hasAPrefixInPlainText(cluster)).isEqualTo(stored.format() == 4);
      start(stored, cluster);
      Cli cli = cliOf(cluster);
      Cli.waitUntil(() -> !hasAPrefixInPlainText(cluster));
      cluster.stop().succeeded();
      cluster.start().succeeded();

      Files.writeString(folder.resolve("codes.txt"), "1\n2\n3\n");
      Files.writeString(folder.resolve("ids.txt"), "cy\nbob\n");
      for (String name : List.of("held", "held_later")) {
        assertThat(cli.run("decode", name, "codes.txt", "--out", "-").succeeded().out())
            .isEqualTo("ann\n\nbob\n");
        cli.run("load", name, "ids.txt").failed(1, "resume");
        cli.run("resume", name).succeeded();
        assertThat(cli.run("load", name, "ids.txt", "--out", "-").succeeded().out())
            .isEqualTo("4\n3\n");
      }
    }
  }

  private void readMoved(Cli cli) throws Exception {
    Files.writeString(folder.resolve("ids.txt"), "zoe\nbob\nann\ncy\n");
    String codes = cli.run("encode", "moved", "ids.txt", "--out", "-").succeeded().out();
    assertThat(codes).isEqualTo("1\n2\n5\n6\n");
    Files.writeString(folder.resolve("codes.txt"), codes);
    assertThat(cli.run("decode", "moved", "codes.txt", "--out", "-").succeeded().out())
        .isEqualTo("\nbob\nann\ncy\n");
    assertThat(cli.run("count", "days", "--by", "day").succeeded().out().lines())
        .containsExactlyInAnyOrder("mon\t2", "tue\t3");
  }

  private void rerunAdoptedJobs(Cli cli) throws Exception {
    List<String> load = List.of("load", "hours", "--column", "id", "--out");
    Files.copy(folder.resolve("inputs/late/c.csv"), folder.resolve("inputs/finished/c.csv"));
    cli.run(load, "jobs/finished", "inputs/finished").succeeded();
    assertThat(idsIn(cli, "finished")).hasSize(25);

    cli.run(load, "jobs/restated", "inputs/first-try", "--id", "first-try")
        .failed(1, "at revision 2");
    cli.run(load, "jobs/partitioned", "inputs/days", "--id", "days", "--append")
        .failed(1, "day=2/a.csv was forgotten or restated");
    cli.run(load, "jobs/restated", "inputs/late", "--revision", 3).succeeded();
    assertThat(idsIn(cli, "restated")).isEqualTo(ids(90, 95));

    cli.run(load, "jobs/parts", "inputs/shared", "--id", "p", "--part", "1/2", "--split")
        .succeeded();
    assertThat(idsIn(cli, "parts")).isEqualTo(ids(95, 110));
    cli.run("bitmap", "jobs/parts", "--column", "id_code", "--out", "jobs/bitmap").succeeded();
    assertThat(cli.run("count", "jobs/bitmap").succeeded().out()).isEqualTo("15\n");
  }

  private static void readEveryJob(Cli cli) throws Exception {
    assertThat(idsIn(cli, "finished")).isEqualTo(ids(0, 20));
    assertThat(idsIn(cli, "restated")).isEqualTo(ids(20, 45));
    assertThat(idsIn(cli, "partitioned"))
        .isEqualTo(Stream.concat(ids(40, 50).stream(), ids(55, 70).stream()).toList());
    assertThat(idsIn(cli, "appended")).isEqualTo(ids(70, 95));
    assertThat(idsIn(cli, "parts")).isEqualTo(ids(95, 110));

    cli.run("bitmap", "jobs/unfinished", "--column", "id_code", "--out", "refused")
        .failed(1, "--allow-incomplete");
    assertThat(idsIn(cli, "unfinished", "--allow-incomplete")).isEqualTo(ids(110, 120));

    cli.run("bitmap", "jobs/parquet", "--column", "value_code", "--out", "all").succeeded();
    assertThat(cli.run("count", "jobs/bitmap").succeeded().out()).isEqualTo("20\n");
    assertThat(cli.run("count", "jobs/bitmap", "all").succeeded().out()).isEqualTo("110\n");
  }

  /** The distinct ids whose codes a stored job holds, by way of a bitmap. */
  private static List<String> idsIn(Cli cli, String job, String... options) throws Exception {
    cli.run("bitmap", "jobs/" + job, "--column", "id_code", "--out", job, List.of(options))
        .succeeded();
    return cli.run("decode", "hours", job, "--out", "-")
        .succeeded()
        .out()
        .lines()
        .sorted()
        .toList();
  }

  @Test
  void aNewerPackFileIsReportedAndKeptWhileOtherNodesServe() throws Exception {
    StoredCluster stored = StoredCluster.ofFormat("1");
    Answers answers = stored.answers().getFirst();
    try (TestCluster cluster = new TestCluster()) {
      copyToFreePorts(stored, cluster);
      Path data = cluster.folder().resolve("node-0/data");
      List<Path> packs = filesNamed(data, answers.identity() + ".*");
      NewerFormatTest.raiseVersion(packs.getFirst());
      byte[] newer = Files.readAllBytes(packs.getFirst());
      start(stored, cluster);
      try (Permacode client = Permacode.connect(cluster.address())) {
        Cli.waitUntil(() -> client.status().problems().toString().contains("format version 9"));
        loadMore(client.dictionary(answers.name()), answers);
      }
      assertThat(filesNamed(data, answers.identity() + ".*")).isEqualTo(packs);
      assertThat(packs.getFirst()).hasBinaryContent(newer);
    }
  }

  /** The operator's word is a version, which adds and retires nothing. */
  private static void assertVersions(StoredCluster stored, Dictionary dictionary, Answers answers) {
    List<Version> versions = dictionary.versions();
    assertThat(versions).hasSize(answers.versions().size() + (showsAsACopy(stored) ? 1 : 0));
    assertThat(versions)
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields(
            "kind", "timeMillis", "credential")
        .startsWith(answers.versions().toArray(Version[]::new));
    assertThat(versions.getLast().size()).isEqualTo(answers.versions().getLast().size());
  }

  private static void readWhole(Dictionary dictionary, Answers answers, Version version) {
    Snapshot snapshot = dictionary.at(version.version());
    long[] codes = LongStream.rangeClosed(answers.firstCode(), version.size()).toArray();
    Strings decoded = snapshot.decode(new Codes(codes));
    assertThat(IntStream.range(0, codes.length).mapToObj(decoded::text).toList())
        .isEqualTo(answers.valuesAt(version));
    assertThat(snapshot.find(Strings.of(answers.values())).array())
        .isEqualTo(
            IntStream.range(0, answers.values().size())
                .mapToLong(i -> i < codes.length ? codes[i] : Codes.NONE)
                .toArray());

    Verification verification = dictionary.verify(version.version());
    assertThat(verification.problems()).isEmpty();
    assertThat(verification.replicasChecked())
        .isEqualTo((long) dictionary.shards() * StoredCluster.NODES);

    Loaded again = dictionary.load(version.loadId(), Strings.of(answers.addedBy(version)));
    assertThat(again.result().version()).isEqualTo(version.version());
  }

  private static void loadMore(Dictionary dictionary, Answers answers) {
    Model model = new Model(answers.hashBits(), answers.firstCode());
    answers.versions().forEach(version -> model.load(answers.addedBy(version)));
    List<String> rows = new ArrayList<>(answers.values());
    IntStream.range(0, 100).forEach(i -> rows.add("newcomer-" + i));
    model.load(rows);
    assertThat(dictionary.load(Strings.of(rows)).codes().array())
        .isEqualTo(model.codes(rows).stream().mapToLong(Long::parseLong).toArray());
  }

  private void readOutputs(Cli cli, boolean groupingUnrecorded) throws Exception {
    List<String> users = column(0);
    assertThat(decode(cli, "users", "user_code").succeeded().out().lines().skip(1))
        .isEqualTo(users);
    assertThat(decode(cli, "pages", "page_code").succeeded().out().lines().skip(1))
        .isEqualTo(column(1));
    decode(cli, "pages", "user_code").failed(1, "different dictionary");

    // Bitmaps made today must merge with the old ones, name by name.
    cli.run("bitmap", "table", "--column", "user_code", "--by", "country", "--out", "today")
        .succeeded();
    List<String> byName = new ArrayList<>(List.of("count", "bitmaps", "today", "--by-name"));
    if (groupingUnrecorded) {
      cli.run(byName).failed(1, "did not record what it was grouped by", "--assume-same");
      cli.run("count", "bitmaps", "--by-name").succeeded();
      byName.add("--assume-same");
    }
    assertThat(cli.run(byName).succeeded().out())
        .isEqualTo(cli.run("count", "today", "--by-name").succeeded().out());
    assertThat(cli.run("count", "bitmaps").succeeded().out().strip())
        .isEqualTo(Long.toString(users.stream().distinct().count()));
    cli.run("decode", "users", "bitmaps", "--out", "members").succeeded();
    List<String> members = new ArrayList<>();
    for (Path file : filesNamed(folder.resolve("members"), ".*\\.txt")) {
      members.addAll(Files.readAllLines(file));
    }
    assertThat(members).hasSameElementsAs(users);
    cli.run("decode", "pages", "bitmaps", "--out", "wrong").failed(1, "different dictionary");
  }

  private void rerunOutputs(Cli cli, StoredCluster stored) throws Exception {
    boolean inputsUnrecorded = stored.equals(StoredCluster.ofFormat("1"));
    List<String> input =
        Files.readAllLines(folder.resolve("table/visits.csv")).stream()
            .map(line -> line.substring(0, line.lastIndexOf(',')))
            .toList();
    List<String> load =
        List.of("load", "pages", "visits.csv", "--column", "page", "--out", "table", "--id");
    Files.write(folder.resolve("visits.csv"), input.subList(0, 5));
    if (stored.format() < 4) {
      cli.run(load, "visited").failed(1, "permacode adopt table");
      cli.run("adopt", "table", "bitmaps").succeeded();
    }
    cli.run(load, "visited").failed(1, "earlier run", "--revision 2");
    Files.write(folder.resolve("visits.csv"), input);
    cli.run(load, "visited", "--revision", inputsUnrecorded ? 2 : 1).succeeded();
    assertThat(decode(cli, "pages", "page_code").succeeded().out().lines()).hasSameSizeAs(input);

    Files.delete(folder.resolve("bitmaps/de.roaring"));
    cli.run("forget", "bitmaps").succeeded();
    cli.run("count", "bitmaps", "today").succeeded();
  }

  private static Cli.Result decode(Cli cli, String dictionary, String column) throws Exception {
    return cli.run(
        "decode", dictionary, "table", "--column", column, "--values-only", "--out", "-");
  }

  private List<String> column(int index) throws IOException {
    return Files.readAllLines(folder.resolve("table/visits.csv")).stream()
        .skip(1)
        .map(line -> line.split(",", -1)[index])
        .toList();
  }
}
