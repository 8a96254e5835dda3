package dev.permacode.cli.stored;

import static dev.permacode.cli.stored.StoredCluster.filesNamed;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.cli.stored.StoredCluster.Answers;
import dev.permacode.client.Dictionary;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.Permacode;
import dev.permacode.client.RowStream;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.protocol.Version;
import dev.permacode.core.strings.Strings;
import dev.permacode.records.Frame;
import dev.permacode.records.PackDirectory;
import dev.permacode.records.StoredSlab;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Makes the stored cluster of a new format, and checks that it has all that it should. It runs only
 * when named: see docs/storage-format.md.
 */
final class MakeStoredCluster extends Workbench {

  private static final String ALL_BUT_PROCESS_FILES = "(?!address$)(?!.*(lock|\\.log|\\.pid)$).*";

  private final Map<String, List<String>> rowsByLoad = new HashMap<>();

  @Test
  void make() throws Exception {
    StoredCluster made = StoredCluster.ofFormat(System.getProperty("format", "1"));
    assertThat(made.folder()).as("A stored cluster is never replaced.").doesNotExist();
    try (TestCluster cluster = new TestCluster()) {
      cluster.useJavaOptions("-Dpermacode.sliceEntries=128");
      cluster
          .start(
              "--nodes",
              StoredCluster.NODES,
              "--base-port",
              StoredCluster.FIRST_PORT,
              "--node-memory",
              "512m",
              "--witness",
              Files.createDirectories(folder.resolve("outputs/witness")))
          .succeeded();
      cli = cluster.cli(folder);
      cli.run("create", "users", "--as", "bytes", "--shards", 3, new Model().createOptions())
          .succeeded();
      cli.run("create", "pages", "--shards", 2, new Model(6, 1L << 32).createOptions()).succeeded();
      List<Answers> answers;
      try (Permacode client = Permacode.connect(cluster.address())) {
        Dictionary users = client.dictionary("users");
        Dictionary pages = client.dictionary("pages");
        loadAndMerge(cluster, users);
        race(pages);
        // One comes before the snapshot, and one is in the log's tail.
        alterAndResume("devices");
        moveIn();
        holdAndRename("held");
        Dictionary ticks = client.create("ticks", DictionaryOptions.defaults().withShards(1));
        StoredCluster.TICKS.forEach(tick -> ticks.load(Strings.of(List.of(tick))));
        takeSnapshot(cluster, users);
        load(users, "uuids", IntStream.range(0, 200).mapToObj(i -> user(5 * i + 1003)).toList());
        writeOutputs();
        alterAndResume("tablets");
        holdAndRename("held_later");
        new MakeStoredCopies(cli, client).make();
        new MakeStoredJobs(cli).make();
        answers = List.of(answers(users, Long.SIZE), answers(pages, 6));
        for (Dictionary each : List.of(users, pages)) {
          assertThat(each.verify(each.latest().version()).problems()).isEmpty();
        }
      }
      cluster.stop().succeeded();
      checkSlabs(cluster, answers.getFirst(), answers.getLast());
      assertThat(filesNamed(cluster.folder(), "sealed-.*")).hasSize(StoredCluster.NODES);
      assertThat(filesNamed(cluster.folder(), ".*index")).isNotEmpty();
      assertThat(StoredCluster.oldLevels(cluster.folder(), answers.getFirst().identity()))
          .isNotEmpty();
      StoredCluster.copy(cluster.folder(), made.cluster(), ALL_BUT_PROCESS_FILES);
      StoredCluster.copy(folder.resolve("outputs"), made.outputs(), ".*");
      made.keep(answers);
    }
  }

  private void load(Dictionary into, String id, List<String> rows) {
    rowsByLoad.put(id, rows);
    into.load(id, Strings.of(rows));
  }

  private void loadAndMerge(TestCluster cluster, Dictionary users) throws Exception {
    load(
        users,
        "odd",
        List.of(
            "",
            " ",
            "a\nb",
            "\0",
            "007",
            "7",
            "😀",
            "y".repeat(190),
            "z".repeat(191),
            "long-".repeat(600)));
    load(
        users,
        "capitals",
        IntStream.range(0, 60)
            .mapToObj(i -> "AD-%016X".formatted(i * 0x9E3779B97F4A7C15L))
            .toList());
    load(users, "nothing-new", List.of("7"));
    for (int hour = 0; hour < 6; hour++) {
      load(users, "hour-" + hour, users(200, hour * 60, hour * 60 + 120));
    }
    Cli.waitUntil(
        () ->
            filesNamed(cluster.folder(), users.identity() + ".*pack").size()
                == StoredCluster.NODES);
  }

  /** Loads that bring the same new strings at once, so that the later ones must drop some. */
  private void race(Dictionary pages) {
    List<Load> rivals = new ArrayList<>();
    for (int rival = 0; rival < 4; rival++) {
      IntStream own = IntStream.range(80 + 20 * rival, 100 + 20 * rival);
      List<String> rows =
          IntStream.concat(IntStream.range(0, 80), own).mapToObj(i -> "/page/" + i).toList();
      Load load = pages.begin(LoadOptions.defaults().withId("rival-" + rival));
      rowsByLoad.put(load.id(), rows);
      RowStream stream = load.newStream();
      stream.add(Strings.of(rows));
      stream.end();
      rivals.add(load);
    }
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      rivals.forEach(load -> threads.execute(load::commit));
    }
    rivals.forEach(Load::close);
    assertThat(pages.versions()).hasSameSizeAs(rivals);
  }

  /** A load that is given up fills the log, and adds nothing to the snapshot. */
  private void takeSnapshot(TestCluster cluster, Dictionary users) throws Exception {

    while (filesNamed(cluster.folder(), "snapshot-[0-9a-f]+").size() < StoredCluster.NODES) {
      giveUp(users, 50);
    }
  }

  private static void giveUp(Dictionary users, int loads) {
    for (int i = 0; i < loads; i++) {
      users.begin(LoadOptions.defaults().withId("given-up")).close();
    }
  }

  /** Two hours of UUIDs, with an {@code alter} and 100 retired codes between them. */
  private void alterAndResume(String name) throws Exception {
    cli.run("create", name, "--shards", 2).succeeded();
    for (int hour = 0; hour < 2; hour++) {
      String file = "%s-%d.csv".formatted(name, hour);
      write(
          file,
          IntStream.range(20 * hour, 20 * hour + 40)
              .mapToObj(i -> user(5 * i + 3))
              .collect(joining("\n", "id\n", "\n")));
      cli.run(
              "load",
              name,
              file,
              "--column",
              "id",
              "--append",
              "--id",
              file,
              "--out",
              "outputs/" + name)
          .succeeded();
      if (hour == 0) {
        cli.run("alter", name, "--as", "uuid").succeeded();
        cli.run("resume", name, "--after", 140).succeeded();
      }
    }
  }

  /** Imports with gaps, erases, and backs up twice. What is stored is a restore of that. */
  private void moveIn() throws Exception {
    cli.run("create", "moved", "--shards", 2).succeeded();
    write("old.csv", "value,code\nann,5\nzoe,1\nbob,2\n");
    cli.run("import", "moved", "old.csv", "--allow-gaps").succeeded();
    cli.run("resume", "moved").succeeded();
    cli.run("erase", "moved", write("gone.txt", "zoe\n"), "--confirm", "moved").succeeded();
    cli.run("backup", "moved", "--to", "outputs/backup").succeeded();
    write("days.csv", "id,day\nann,mon\nzoe,mon\nann,tue\ncy,tue\nbob,tue\n");
    cli.run("load", "moved", "days.csv", "--column", "id", "--out", "days").succeeded();
    cli.run(
            "bitmap",
            "days",
            "--column",
            "id_code",
            "--by",
            "day",
            "--table",
            "--out",
            "outputs/days")
        .succeeded();
    cli.run("backup", "moved", "--to", "outputs/backup").succeeded();
    cli.run("drop", "moved", "--confirm", "moved").succeeded();
    cli.run("restore", "moved", "--from", "outputs/backup").succeeded();
    cli.run("resume", "moved").succeeded();
  }

  /** An import whose hold stands, with an erasure, under another name than its first. */
  private void holdAndRename(String name) throws Exception {
    cli.run("create", "arriving", "--shards", 2).succeeded();
    cli.run("import", "arriving", write("held.csv", "value,code\nann,1\nzoe,2\nbob,3\n"))
        .succeeded();
    cli.run("erase", "arriving", write("gone.txt", "zoe\n"), "--confirm", "arriving").succeeded();
    cli.run("rename", "arriving", name).succeeded();
  }

  private void writeOutputs() throws Exception {
    List<String> users = users(80, 400, 460);
    List<String> pages = IntStream.range(0, 80).mapToObj(i -> "/page/" + (140 + i % 30)).toList();
    rowsByLoad.putAll(Map.of("visitors", users, "visited", pages));
    write(
        "in/visits.csv",
        IntStream.range(0, 80)
            .mapToObj(
                i -> users.get(i) + "," + pages.get(i) + "," + List.of("US", "de", "").get(i % 3))
            .collect(joining("\n", "user,page,country\n", "\n")));
    cli.run("load", "users", "in", "--column", "user", "--id", "visitors", "--out", "once")
        .succeeded();
    cli.run(
            "load",
            "pages",
            "once",
            "--column",
            "page",
            "--id",
            "visited",
            "--out",
            "outputs/table")
        .succeeded();
    cli.run(
            "bitmap",
            "outputs/table",
            "--column",
            "user_code",
            "--by",
            "country",
            "--out",
            "outputs/bitmaps")
        .succeeded();
  }

  /** The values come from the model, and not from the cluster. */
  private Answers answers(Dictionary from, int hashBits) {
    long firstCode = from.latest().firstCode();
    Model predictor = new Model(hashBits, firstCode);
    List<Version> versions = from.versions();
    versions.forEach(version -> predictor.load(rowsByLoad.get(version.loadId())));
    List<String> values =
        versions.stream()
            .flatMap(version -> rowsByLoad.get(version.loadId()).stream())
            .distinct()
            .sorted(Comparator.comparingLong(value -> Long.parseLong(predictor.code(value))))
            .toList();
    return new Answers(from.name(), from.identity(), hashBits, firstCode, versions, values);
  }

  private static void checkSlabs(TestCluster cluster, Answers users, Answers pages)
      throws Exception {
    for (int node = 0; node < StoredCluster.NODES; node++) {
      Path data = cluster.folder().resolve("node-" + node + "/data");
      assertThat(slabs(data, users))
          .extracting(StoredSlab::origin)
          .hasAtLeastOneElementOfType(StoredSlab.FromMerge.class)
          .hasAtLeastOneElementOfType(StoredSlab.FromLoad.class);
      assertThat(filesNamed(data, pages.identity() + ".*pack")).hasSameSizeAs(pages.versions());
      assertThat(slabs(data, pages).stream().mapToInt(StoredSlab::count).sum())
          .as("strings staged, of which a rebase dropped some")
          .isGreaterThan(pages.values().size());
    }
  }

  private static List<StoredSlab> slabs(Path data, Answers of) throws Exception {
    List<StoredSlab> slabs = new ArrayList<>();
    for (Path pack : filesNamed(data, of.identity() + ".*pack")) {
      String name = pack.getFileName().toString();
      try (Disk.File file = new LocalDisk(data).open(name)) {
        Frame.read(PackDirectory.class, file, name)
            .entries()
            .forEach(entry -> slabs.add(entry.header()));
      }
    }
    return slabs;
  }
}
