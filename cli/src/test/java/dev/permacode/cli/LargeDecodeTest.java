package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An input that is large enough for each of its distinct codes to be fetched once. */
final class LargeDecodeTest extends Workbench {
  @Test
  void everyRowGetsItsValueAndAnUnusedCodeIsRefusedAtItsRow(TestCluster cluster) throws Exception {
    create(cluster, new Model());
    List<String> ids =
        IntStream.range(0, 70_000).mapToObj(i -> "id-" + i + "x".repeat(i % 40)).toList();
    write("ids.txt", String.join("\n", ids) + "\n");
    List<String> codes =
        run("load", "ids.txt", "--exact", "--out", "-").succeeded().out().lines().toList();
    Random random = new Random(1);
    StringBuilder input = new StringBuilder("n,id_code\n");
    List<String> wanted = new ArrayList<>(List.of("n,id_code,id_code_value"));
    for (int row = 0; row < 100_000; row++) {
      int id = random.nextInt(ids.size());
      boolean isNull = random.nextInt(50) == 0;
      String line = row + "," + (isNull ? "" : codes.get(id));
      input.append(line).append('\n');
      wanted.add(line + "," + (isNull ? "" : ids.get(id)));
    }
    write("codes.csv", input.toString());
    write("wrong.csv", input + "0,900000\n");

    assertThat(
            run("decode", "codes.csv", "--column", "id_code", "--out", "-")
                .succeeded()
                .out()
                .lines()
                .toList())
        .isEqualTo(wanted);
    run("decode", "wrong.csv", "--column", "id_code", "--out", "out")
        .failed(1, "Code 900000", "row 100001 of wrong.csv");
  }
}
