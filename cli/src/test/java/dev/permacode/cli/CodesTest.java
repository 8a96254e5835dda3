package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.Cli.Running;
import dev.permacode.testkit.TestCluster;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every code is the one that the model predicts. */
final class CodesTest extends Workbench {
  @ParameterizedTest(name = "{0} nodes, {1} replicas")
  @CsvSource({"1, 1", "3, 3", "6, 3"})
  void codesDoNotDependOnShardsOrNodes(int nodes, int replicas) throws Exception {
    try (TestCluster cluster = TestCluster.of(nodes)) {
      for (int shards : List.of(1, 7, 256)) {
        create(cluster, new Model(), "--shards", shards, "--replicas", replicas);
        loadAndCheck(users(30_000, 0, 20_000));
        loadAndCheck(users(30_000, 10_000, 40_000));
        loadAndCheck(users(10, 39_000, 41_000));
        run("verify").succeeded();
      }
    }
  }

  @ParameterizedTest(name = "after {0} rows")
  @ValueSource(ints = {0, 50_000})
  void eightRacingLoadsGiveEachStringOneCode(int rowsBefore, TestCluster cluster) throws Exception {
    create(cluster, new Model());
    if (rowsBefore > 0) {
      loadAndCheck(users(rowsBefore, 0, 90_000));
    }
    List<List<String>> inputs = new ArrayList<>();
    for (int load = 0; load < 8; load++) {
      int own = 10_000 * (load + 1);
      inputs.add(
          IntStream.concat(IntStream.range(0, 10_000), IntStream.range(own, own + 10_000))
              .mapToObj(Workbench::user)
              .toList());
      write(load + ".txt", inputs.get(load));
    }
    List<Running> racing = new ArrayList<>();
    for (int load = 0; load < 8; load++) {
      racing.add(start("load", load + ".txt", "--append", "--id", load, "--out", "out"));
    }
    for (Running load : racing) {
      load.await().succeeded();
    }

    List<String> order = committedLoads();
    assertThat(order).hasSize(rowsBefore > 0 ? 9 : 8);
    order
        .subList(order.size() - 8, order.size())
        .forEach(id -> model.load(inputs.get(Integer.parseInt(id))));
    Set<Long> codes = new HashSet<>();
    for (int load = 0; load < 8; load++) {
      List<String> written = lines("out/" + load + ".txt");
      assertThat(written).isEqualTo(model.codes(inputs.get(load)));
      written.forEach(code -> codes.add(Long.parseLong(code)));
    }
    assertThat(codes.stream().sorted().toList())
        .isEqualTo(LongStream.rangeClosed(1, 90_000).boxed().toList());
    run("verify").succeeded();
  }

  @ParameterizedTest(name = "{0} bits")
  @ValueSource(ints = {1, 4, 11})
  void stringsWhoseHashesCollideStayApart(int bits, TestCluster cluster) throws Exception {
    create(cluster, new Model(bits, 1), "--shards", 8);
    loadAndCheck(users(3_000, 0, 2_000));
    loadAndCheck(users(3_000, 1_000, 4_000));
    checkEncodeAndDecode(users(3_000, 0, 5_000));
  }

  @ParameterizedTest(name = "across 2^{0}")
  @ValueSource(ints = {31, 32})
  void codesCrossPowersOfTwo(int power, TestCluster cluster) throws Exception {
    long first = (1L << power) - 1_000;
    create(cluster, new Model(Long.SIZE, first));
    loadAndCheck(users(500, 0, 500));
    loadAndCheck(users(5_000, 0, 5_000));
    assertThat(model.size()).isGreaterThan(1L << power);
    checkEncodeAndDecode(users(3_000, 0, 6_000));
    assertThat(run("export", "--out", "-", "--format", "csv").succeeded().out().lines().skip(1))
        .map(line -> Long.parseLong(line.split(",", -1)[1]))
        .isEqualTo(LongStream.rangeClosed(first, model.size()).boxed().toList());
  }

  private void checkEncodeAndDecode(List<String> values) throws Exception {
    run("encode", write("asked.txt", values), "--missing", "null", "--out", "codes").succeeded();
    assertThat(lines("codes/asked.txt")).isEqualTo(model.codes(values)).contains("");
    run("decode", "codes", "--out", "values").succeeded();
    assertThat(lines("values/asked.txt"))
        .isEqualTo(values.stream().map(value -> model.code(value).isEmpty() ? "" : value).toList());
    run("verify").succeeded();
  }

  @Test
  void killingEveryNodeChangesNoCode() throws Exception {
    try (TestCluster cluster = TestCluster.of(3)) {
      create(cluster, new Model());
      List<String> values = users(30_000, 0, 20_000);
      loadAndCheck(values);
      long size = model.size();

      cluster.signal("KILL", 0, 1, 2);
      cluster.start().succeeded();

      assertThat(loadAndCheck(values).get("new").asLong()).isZero();
      assertThat(start("load", "-", "--out", "-").feed("next\n").await().succeeded().out())
          .isEqualTo(size + 1 + "\n");
      run("verify").succeeded();
    }
  }

  @Test
  void aWriterWithLittleMemoryGivesTheSameCodes(TestCluster cluster) throws Exception {
    create(cluster, new Model());
    List<String> values = users(1_500_000, 0, 1_000_000);
    write("large.txt", values);
    run("load", "large.txt", "--memory", "128m", "--spill-dir", "spill", "--out", "out")
        .succeeded();
    model.load(values);
    assertThat(lines("out/large.txt").equals(model.codes(values))).isTrue();
    assertThat(filesIn("spill")).isEmpty();
  }
}
