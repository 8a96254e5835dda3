package dev.permacode.simulator;

import dev.permacode.simulator.world.Violation;

/** The command line. It exits with 1 if a check fails. */
public final class Simulator {
  private static final String USAGE =
      """
      Usage: simulate run FIRST_SEED COUNT [MAX_FAILURES]   runs seeds on every core
             simulate replay SEED                           prints one seed's trace
             simulate operations SEED [POINT]               fails each disk operation in turn
             simulate bytes SEED [POINT]                    damages each range of each file in turn
      With a POINT, a sweep prints the trace of that one.
      """;

  private Simulator() {}

  public static void main(String[] args) {
    String line = String.join(" ", args);
    if (line.matches("run( [0-9]{1,9}){2,3}")) {
      int maxFailures = args.length > 3 ? Integer.parseInt(args[3]) : 20;
      Campaign campaign =
          Campaign.run(Long.parseLong(args[1]), Long.parseLong(args[2]), maxFailures);
      System.out.print(campaign.cases());
      System.exit(report(campaign));
    } else if (line.matches("replay [0-9]{1,18}")) {
      System.exit(report(Simulation.run(Long.parseLong(args[1]), System.out::println)));
    } else if (line.matches("(operations|bytes)( [0-9]{1,9}){1,2}")) {
      long seed = Long.parseLong(args[1]);
      Sweep<?> sweep = args[0].equals("bytes") ? new ByteSweep(seed) : new OperationSweep(seed);
      System.exit(
          args.length > 2
              ? report(sweep.replay(Integer.parseInt(args[2]), System.out::println))
              : report(sweep.runAll()));
    }
    System.err.print(USAGE);
    System.exit(2);
  }

  private static int report(Campaign campaign) {
    System.out.println(campaign.summary());
    campaign.failures().forEach(System.out::println);
    return campaign.failures().isEmpty() ? 0 : 1;
  }

  private static int report(Simulation.Outcome replayed) {
    Violation violation = replayed.violation();
    if (violation == null) {
      System.out.println("It passes.");
      return 0;
    }
    violation.printStackTrace(System.out);
    return 1;
  }
}
