package dev.permacode.cli.stored;

import static java.util.stream.Collectors.joining;

import dev.permacode.testkit.Cli;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** Leaves an output folder of each kind in outputs/jobs, and their inputs in outputs/inputs. */
record MakeStoredJobs(Cli cli) {
  void make() throws Exception {
    cli.run("create", "hours", "--shards", 2).succeeded();

    load(input("finished/a.csv", 0, 20), "finished");
    cli.run("bitmap", job("finished"), "--column", "id_code", "--out", job("bitmap")).succeeded();

    load(input("first-try/a.csv", 10, 30), "restated", "--id", "first-try");
    load(input("second-try/b.csv", 20, 45), "restated", "--id", "second-try", "--revision", "2");

    input("days/day=1/a.csv", 40, 50);
    input("days/day=2/a.csv", 50, 60);
    load("outputs/inputs/days", "partitioned", "--id", "days");
    input("day-again/day=2/b.csv", 55, 70);
    load(
        "outputs/inputs/day-again/day=2",
        "partitioned/day=2",
        "--id",
        "day-again",
        "--revision",
        "2");

    load(input("landing/a.csv", 70, 80), "appended");
    Files.delete(cli.folder().resolve("outputs/inputs/landing/a.csv"));
    load(input("landing/b.csv", 75, 90), "appended", "--append", "--id", "next");
    load(input("late/c.csv", 90, 95), "appended", "--append", "--id", "late");

    input("shared/a.csv", 95, 105);
    String shared = input("shared/b.csv", 100, 110);
    try (Cli.Running first = startLoad(shared, "parts", "--id", "p", "--part", "0/2", "--split")) {
      load(shared, "parts", "--id", "p", "--part", "1/2", "--split");
      first.await().succeeded();
    }

    cli.run("export", "hours", "--out", "exported").succeeded();
    cli.run("encode", "hours", "exported", "--column", "value", "--out", job("parquet"))
        .succeeded();

    load(input("early/a.csv", 110, 120), "unfinished", "--id", "early");
    // It waits for a part that never comes, and is killed.
    Cli.Running killed =
        startLoad(
            input("killed/b.csv", 120, 130),
            "unfinished",
            "--append",
            "--id",
            "killed",
            "--part",
            "0/2");
    try (killed) {
      Cli.waitUntil(() -> cli.run("status").out().contains("killed"));
    }
  }

  static List<String> ids(int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> "visitor" + (1000 + i) + "x").toList();
  }

  /** Returns the PATH to load it by. */
  private String input(String name, int from, int to) throws Exception {
    Path file = Path.of("outputs/inputs", name);
    Files.createDirectories(cli.folder().resolve(file).getParent());
    Files.writeString(
        cli.folder().resolve(file), ids(from, to).stream().collect(joining("\n", "id\n", "\n")));
    return file.getParent().toString();
  }

  private static String job(String name) {
    return "outputs/jobs/" + name;
  }

  private void load(String input, String job, String... options) throws Exception {
    startLoad(input, job, options).await().succeeded();
  }

  private Cli.Running startLoad(String input, String job, String... options) throws Exception {
    return cli.start("load", "hours", input, "--column", "id", "--out", job(job), List.of(options))
        .feed("");
  }
}
