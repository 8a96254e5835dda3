package dev.permacode.simulator;

import dev.permacode.simulator.world.Violation;

/** The command line. It exits with 1 if a check fails. */
public final class Simulator {
  private static final String USAGE =
      """
      Usage: simulate run FIRST_SEED COUNT [MAX_FAILURES]   runs seeds on every core
             simulate replay SEED                           prints one seed's trace
      """;

  private Simulator() {}

  public static void main(String[] args) {
    String line = String.join(" ", args);
    if (line.matches("run( [0-9]{1,9}){2,3}")) {
      int maxFailures = args.length > 3 ? Integer.parseInt(args[3]) : 20;
      System.exit(run(Long.parseLong(args[1]), Long.parseLong(args[2]), maxFailures));
    } else if (line.matches("replay [0-9]{1,18}")) {
      System.exit(replay(Long.parseLong(args[1])));
    }
    System.err.print(USAGE);
    System.exit(2);
  }

  private static int run(long firstSeed, long count, int maxFailures) {
    Campaign campaign = Campaign.run(firstSeed, count, maxFailures);
    System.out.println(campaign.summary());
    campaign.failures().forEach(System.out::println);
    return campaign.failures().isEmpty() ? 0 : 1;
  }

  private static int replay(long seed) {
    Violation violation = Simulation.run(seed, System.out::println).violation();
    if (violation == null) {
      System.out.println("Seed " + seed + " passes.");
      return 0;
    }
    violation.printStackTrace(System.out);
    return 1;
  }
}
