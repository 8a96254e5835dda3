package dev.permacode.cli.commands;

import dev.permacode.cli.local.ScratchCluster;
import dev.permacode.cli.support.Exit;
import dev.permacode.cli.support.Size;
import dev.permacode.client.Dictionary;
import dev.permacode.client.LoadResult;
import dev.permacode.client.Loaded;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.bitmap.Bitmap;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(description = "Start 3 nodes, race two loads, kill a node, check, count and stop.")
final class DemoCommand implements Callable<Integer> {
  private static final int ROWS = 200_000;
  private static final int USERS = 100_000;
  private static final List<String> CAMPAIGNS = List.of("search", "video", "search", "mail");

  @Mixin final Printer printer = new Printer();

  record Report(long rows, long versions, long distinct) {}

  /** An hour's visits, and what loading them gave. */
  private record Hour(List<String> users, Loaded loaded) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    Report report;
    try (ScratchCluster cluster = new ScratchCluster()) {
      say("Starting 3 nodes in " + cluster.folder());
      try (Permacode permacode = Permacode.connect(cluster.start(3, new Size(512)))) {
        Dictionary users = permacode.create("user_id");
        say("Racing two loads that share half of their users");
        List<Hour> raced = Parallel.map(List.of(0, 1), hour -> load(users, hour));
        say("Killing node 0, and loading another hour without it");
        cluster.kill(0);
        report = checkAndCount(users, List.of(raced.get(0), raced.get(1), load(users, 2)));
      }
      say("Stopping the nodes");
    }
    printer.print(
        report, "The demo passed. Start a cluster of your own: permacode cluster start --dir D");
    return Exit.DONE;
  }

  private Hour load(Dictionary dictionary, int hour) {
    int firstUser = hour * USERS / 2;
    List<String> users =
        new Random(hour)
            .ints(ROWS, firstUser, firstUser + USERS)
            .mapToObj(n -> "user-" + n)
            .toList();
    Loaded loaded = dictionary.load("hour-" + hour, Strings.of(users));
    LoadResult result = loaded.result();
    say(
        "  %s is version %d: %,d rows, %,d new strings; %s has code %d"
            .formatted(
                result.loadId(),
                result.version(),
                result.rows(),
                result.added(),
                users.getFirst(),
                loaded.codes().get(0)));
    return new Hour(users, loaded);
  }

  private Report checkAndCount(Dictionary dictionary, List<Hour> hours) {
    Snapshot latest = dictionary.latest();
    for (Hour hour : hours) {
      Codes codes = hour.loaded().codes();
      check(
          Arrays.equals(latest.encode(Strings.of(hour.users())).array(), codes.array()),
          "a string's code changed");
      Strings decoded = latest.decode(codes);
      check(
          IntStream.range(0, ROWS).allMatch(row -> hour.users().get(row).equals(decoded.text(row))),
          "a code decodes to another string");
    }
    long rows = (long) hours.size() * ROWS;
    long distinct = count(hours, _ -> true);
    check(distinct == latest.size(), "the codes have a gap");
    say(
        "Checked all %,d rows: one code for each string, exactly 1 to %,d"
            .formatted(rows, distinct));
    say("Counting distinct users by campaign, from each hour's bitmap of codes");
    for (String campaign : new TreeSet<>(CAMPAIGNS)) {
      long users = count(hours, row -> CAMPAIGNS.get(row % CAMPAIGNS.size()).equals(campaign));
      say("  %-6s %,d, as in the strings".formatted(campaign, users));
    }
    return new Report(rows, latest.version(), distinct);
  }

  /** Merges the hours' bitmaps of some of their rows, and checks the count against the strings. */
  private static long count(List<Hour> hours, IntPredicate chosen) {
    int[] rows = IntStream.range(0, ROWS).filter(chosen).toArray();
    List<Bitmap> bitmaps = new ArrayList<>();
    Set<String> strings = new HashSet<>();
    for (Hour hour : hours) {
      bitmaps.add(Bitmap.of(Arrays.stream(rows).mapToLong(hour.loaded().codes()::get).toArray()));
      Arrays.stream(rows).mapToObj(hour.users()::get).forEach(strings::add);
    }
    long count = Bitmap.union(bitmaps).count();
    check(count == strings.size(), "the codes and the strings differ in number");
    return count;
  }

  private static void check(boolean holds, String otherwise) {
    if (!holds) {
      throw new PermacodeException(
          PermacodeException.Kind.INTERNAL, "In the demo, " + otherwise + ".");
    }
  }

  private void say(String line) {
    (printer.json ? System.err : System.out).println(line);
  }
}
