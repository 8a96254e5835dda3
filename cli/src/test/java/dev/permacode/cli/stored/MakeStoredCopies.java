package dev.permacode.cli.stored;

import static dev.permacode.cli.stored.MakeStoredJobs.ids;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.core.strings.Strings;
import dev.permacode.testkit.Cli;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Leaves two dictionaries that have a stream's versions and an erasure whose bytes still wait. A
 * copy with more shards has replaced "grown". The copy of "growing" is behind its backup.
 */
record MakeStoredCopies(Cli cli, Permacode client) {
  /** Each is a call of its own, so its code is its place here. */
  static final List<String> STREAMED = ids(0, 12);

  /** How many of those the copies had at first. */
  static final int COPIED = 8;

  static final int ERASED_CODE = 3;

  /** What the codes from 1 decode to. */
  static List<String> decoded() {
    return IntStream.range(0, STREAMED.size())
        .mapToObj(i -> i + 1 == ERASED_CODE ? "" : STREAMED.get(i))
        .toList();
  }

  static String backupOf(String name) {
    return name + "-backup";
  }

  /** The manual's recipe, from the hold on. */
  static void replaceByItsCopy(Cli cli, String name, String backup) throws Exception {
    cli.run("hold", name).succeeded();
    cli.run("backup", name, "--to", backup).succeeded();
    cli.run("restore", name + "-next", "--from", backup).succeeded();
    cli.run("replace", name, "--with", name + "-next").succeeded();
    cli.run("resume", name).succeeded();
  }

  void make() throws Exception {
    startToGrow("grown");
    replaceByItsCopy(cli, "grown", "outputs/" + backupOf("grown"));
    startToGrow("growing");
  }

  private void startToGrow(String name) throws Exception {
    String backup = "outputs/" + backupOf(name);
    cli.run("create", name, "--as", "bytes", "--shards", 2).succeeded();
    Dictionary dictionary = client.dictionary(name);
    stream(dictionary, STREAMED.subList(0, COPIED));
    cli.run("backup", name, "--to", backup).succeeded();
    cli.run("restore", name + "-next", "--from", backup, "--shards", 4).succeeded();

    stream(dictionary, STREAMED.subList(COPIED, STREAMED.size()));
    Files.writeString(cli.folder().resolve("request.txt"), STREAMED.get(ERASED_CODE - 1));
    cli.run("erase", name, "request.txt", "--confirm", name, "--purge-within", "366d").succeeded();
    cli.run("backup", name, "--to", backup).succeeded();
  }

  private static void stream(Dictionary into, List<String> values) {
    values.forEach(value -> into.getOrAssign(Strings.of(List.of(value))));
  }
}
