package dev.permacode.simulator.cluster;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.simulator.world.SimProcess;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Founds the cluster, and gives a voter up when {@code status} says to and that is safe. */
final class Operator {
  private static final Pattern COMMAND = Pattern.compile("'permacode give-up ([^']+)'");
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);
  private static final int LOOKS_BEFORE_A_WORD = 5;

  private final Cluster cluster;
  private int looksStuck;

  Operator(Cluster cluster) {
    this.cluster = cluster;
  }

  void found() {
    run(Permacode::init, this::found);
  }

  /** While every disk runs and can be heard, none that is old can be hidden by the word. */
  void watch() {
    boolean stuck =
        cluster.leader().isEmpty()
            && cluster.network.isCalm()
            && cluster.hosts().stream().allMatch(host -> host.process().isRunning());
    looksStuck = stuck ? looksStuck + 1 : 0;
    if (stuck && looksStuck % LOOKS_BEFORE_A_WORD == 0) {
      run(this::followAdvice, () -> {});
    }
    cluster.world.after(LOOK_EVERY, this::watch);
  }

  private void followAdvice(Permacode client) {
    Matcher command = COMMAND.matcher(client.status().problems().toString());
    if (command.find() && looksStuck >= LOOKS_BEFORE_A_WORD) {
      List<Address> voters = Address.parseList(command.group(1).replace(' ', ','));
      if (voters.stream().allMatch(this::mayNeedTheWord)) {
        cluster.world.log("operator", () -> "gives up " + voters);
        cluster.coverage.reachIf(
            client.giveUp(voters.toArray(Address[]::new)), Case.VOTER_GIVEN_UP);
      }
    }
  }

  /**
   * Five voters must get over a lost disk unaided. Only a machine that is gone may hold them up.
   */
  private boolean mayNeedTheWord(Address voter) {
    return cluster.voters() < 5 || cluster.host(voter.host()).isEmpty();
  }

  private void run(Consumer<Permacode> command, Runnable ifItFails) {
    SimProcess process = new SimProcess(cluster.world, Cluster.CLIENT_HOSTS.getFirst(), "operator");
    process.execute(
        () -> {
          try (Permacode client = cluster.connect(process, ClientOptions.defaults())) {
            command.accept(client);
          } catch (PermacodeException e) {
            cluster.world.log(process.name(), e::getMessage);
            ifItFails.run();
          }
          process.kill();
        });
  }
}
