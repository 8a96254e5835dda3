package dev.permacode.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.PermacodeException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writers run while voters are cut off, restarted, rolled back and replaced on a bad network. */
class ChurnTest {
  private static final int WRITERS = 4;
  private static final int FAULTS = Integer.getInteger("churn.faults", 10);

  @TempDir Path root;

  private final List<String> confirmed = new CopyOnWriteArrayList<>();
  private final Map<Integer, Path> oldDisks = new HashMap<>();
  private volatile boolean done;

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void everyConfirmedCommandIsKeptOnceAndSeenByLaterBarriers(int seats) throws Exception {
    Random random = new Random(Long.getLong("churn.seed", 1) * 10 + seats);
    try (TestCluster cluster =
            TestCluster.started(root, seats, new Tuning(100, 1 << 20, 4096, 8192));
        ExecutorService threads = Executors.newCachedThreadPool()) {
      cluster.start(seats);
      cluster.tap =
          (_, to, request) -> {
            RatisConsensus target = cluster.node(to);
            if (target != null && random.nextInt(200) == 0) {
              // A late second delivery.
              CompletableFuture.delayedExecutor(random.nextInt(500), TimeUnit.MILLISECONDS)
                  .execute(
                      () -> {
                        var _ = target.handle(request);
                      });
            }
            return null;
          };
      List<Integer> voters = new ArrayList<>(IntStream.range(0, seats).boxed().toList());
      List<Future<?>> writers = new ArrayList<>();
      Random faults = new Random(random.nextLong());
      try {
        for (int writer = 0; writer < WRITERS; writer++) {
          String name = "w" + writer + "-";
          writers.add(threads.submit(() -> write(cluster, name, seats + 1)));
        }
        for (int fault = 0; fault < FAULTS; fault++) {
          settle(cluster, voters);
          strike(cluster, voters, faults);
        }
      } finally {
        done = true;
      }
      for (Future<?> writer : writers) {
        writer.get();
      }
      cluster.commit("last");
      List<String> kept = cluster.settle(voters.stream().mapToInt(node -> node).toArray());
      Set<String> distinct = new HashSet<>(kept);
      assertThat(distinct).hasSameSizeAs(kept);
      assertThat(confirmed).hasSizeGreaterThan(FAULTS).allMatch(distinct::contains);
    }
  }

  private void settle(TestCluster cluster, List<Integer> voters) {
    int before = confirmed.size();
    cluster.await(
        "all to rejoin",
        () ->
            confirmed.size() > before + 20
                && voters.stream().allMatch(node -> cluster.node(node).waitingFor().isEmpty()));
  }

  private void strike(TestCluster cluster, List<Integer> voters, Random random) throws IOException {
    List<Integer> shuffled = new ArrayList<>(voters);
    Collections.shuffle(shuffled, random);
    Collections.swap(shuffled, shuffled.indexOf(cluster.leader()), random.nextInt(shuffled.size()));
    int[] minority = shuffled.stream().limit(voters.size() / 2).mapToInt(node -> node).toArray();
    int bystander = shuffled.getLast();
    switch (random.nextInt(4)) {
      case 0 -> {
        Arrays.stream(minority).forEach(cluster::cutOff);
        TestCluster.sleep(random.nextInt(1500));
        Arrays.stream(minority).forEach(cluster::reconnect);
      }
      case 1 -> {
        int[] all = cluster.others(-1);
        cluster.stop(all);
        for (int node : all) {
          oldDisks.put(node, cluster.backUp(node));
        }
        cluster.start(all);
      }
      case 2 -> {
        // With one voter behind, the victims took part in every recent commit.
        cluster.cutOff(bystander);
        TestCluster.sleep(random.nextInt(300));
        cluster.stop(minority);
        for (int node : minority) {
          cluster.wipe(node);
          if (oldDisks.containsKey(node) && random.nextBoolean()) {
            cluster.restore(node, oldDisks.get(node));
          }
        }
        cluster.start(minority);
        cluster.reconnect(bystander);
      }
      default -> {
        int spare =
            Arrays.stream(cluster.others(-1))
                .filter(node -> !voters.contains(node))
                .findAny()
                .orElseThrow();
        cluster
            .node(bystander)
            .replaceVoter(cluster.address(minority[0]), cluster.address(spare))
            .join();
        voters.set(voters.indexOf(minority[0]), spare);
      }
    }
  }

  /** Tries every node that thinks it leads, cut off or not. */
  private void write(TestCluster cluster, String name, int nodes) {
    for (int number = 0; !done; number++) {
      ListMachine machine = cluster.machine(number % nodes);
      RatisConsensus node = cluster.node(number % nodes);
      if (node == null || node.leadingTerm() == 0 || machine != cluster.machine(number % nodes)) {
        TestCluster.sleep(1);
        continue;
      }
      try {
        String latest = confirmed.isEmpty() ? null : confirmed.getLast();
        node.barrier().join();
        assertThat(
                latest == null || machine.commands().lastIndexOf(latest) >= 0 || !node.rejoined())
            .as("%s is visible", latest)
            .isTrue();
        node.submit(TestCluster.bytes(name + number)).join();
        confirmed.add(name + number);
      } catch (CompletionException unknown) {
        assertThat(unknown).hasCauseInstanceOf(PermacodeException.class);
      }
    }
  }
}
