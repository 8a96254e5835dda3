package dev.permacode.cli.commands;

import dev.permacode.cli.local.ScratchCluster;
import dev.permacode.cli.support.Exit;
import dev.permacode.cli.support.Folders;
import dev.permacode.cli.support.Invocation;
import dev.permacode.cli.support.Size;
import dev.permacode.store.s3.TrainingStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The work that the JVM watches to learn which classes to cache and which methods are hot. */
@Command(hidden = true)
final class TrainingCommand implements Callable<Integer> {
  private static final int ROWS = 1_000_000;

  /** Three voters and one small node. */
  private static final int NODES = 4;

  /** A word that starts with @ is a path in the scratch folder. */
  private static final List<String> SCRIPT =
      List.of(
          "create first --as uuid",
          "create second",
          "load first @first.txt --out @first-codes",
          "load second @second.txt",
          "load second @mixed.txt --out @mixed-codes",
          "export first --out @parquet",
          "export first --out @csv --format csv",
          "load second @parquet --column value --out @hour --codes-only --json",
          "load second @parquet --column value --out @whole --id hour --part 0/1 --split",
          "encode second @csv --column value --out @encoded",
          "decode second @hour --out @decoded",
          "bitmap @visits.csv --column code --by campaign --out @bitmaps/0",
          "bitmap @visits.csv --column code --by campaign --out @bitmaps/1 --json",
          "bitmap @hour --out @all",
          "count @bitmaps --by-name --json",
          "count @bitmaps",
          "versions second --json",
          "verify second --json",
          "status --json",
          "status");

  /** A word that starts with ~ is a path in the bucket. */
  private static final List<String> S3_SCRIPT =
      List.of(
          "export first --out ~csv --format csv",
          "export first --out ~parquet",
          "load second ~cs? --column value --out ~from-csv",
          "load second ~parquet --column value --out ~hour --id s3",
          "bitmap ~hour --column value_code --out ~all",
          "count ~all");

  /** Any s3:// path, which also has the launcher add the SDK. */
  @Parameters(arity = "0..1")
  @Nullable String bucket;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ScratchCluster cluster = new ScratchCluster();
        TrainingStore _ = bucket == null ? null : TrainingStore.start()) {
      String credential = Invocation.current().variable(ConnectionOptions.CREDENTIAL_VARIABLE);
      if (!credential.isEmpty()) {
        cluster.useCredentials(Folders.parentOf(Path.of(credential)));
      }
      String address = cluster.start(NODES, new Size(192));
      Path folder = cluster.folder();
      Files.write(folder.resolve("first.txt"), ids(0));
      Files.write(folder.resolve("second.txt"), ids(ROWS / 2));
      Files.write(folder.resolve("mixed.txt"), mixedIds());
      Files.write(folder.resolve("visits.csv"), visits());
      for (String line :
          Stream.concat(SCRIPT.stream(), S3_SCRIPT.stream().filter(_ -> bucket != null)).toList()) {
        Stream<String> words =
            Arrays.stream(line.replace("~", bucket + "/").split(" "))
                .map(
                    word ->
                        word.startsWith("@") ? folder.resolve(word.substring(1)).toString() : word);
        String[] args =
            Stream.concat(words, Stream.of("--cluster", address)).toArray(String[]::new);
        if (Commands.run(Invocation.ofThisProcess(args), new Exit()) != Exit.DONE) {
          return Exit.FAILED;
        }
      }
    }
    return Exit.DONE;
  }

  private static List<String> mixedIds() {
    return ids(2 * ROWS).stream()
        .limit(ROWS / 2)
        .map(
            id ->
                switch (id.charAt(0) % 4) {
                  case 0 -> id;
                  case 1 -> Integer.toUnsignedString(id.hashCode());
                  case 2 -> id.substring(Math.floorMod(id.hashCode(), 30)) + "@example.org";
                  default -> id.replace("-", "").substring(8);
                })
        .toList();
  }

  private static List<String> visits() {
    Random random = new Random(0);
    Stream<String> rows =
        random
            .ints(ROWS / 2, 1, 20 * ROWS)
            .mapToObj(code -> "campaign-" + (int) Math.pow(100, random.nextDouble()) + "," + code);
    return Stream.concat(Stream.of("campaign,code"), rows).toList();
  }

  /** Skewed, so that the profiles see hot keys and repeats as a real load has them. */
  private static List<String> ids(int first) {
    return new Random(first)
        .doubles(ROWS)
        .mapToObj(draw -> new Random(first + (long) (ROWS * Math.pow(draw, 3))))
        .map(user -> new UUID(user.nextLong(), user.nextLong()).toString())
        .toList();
  }
}
