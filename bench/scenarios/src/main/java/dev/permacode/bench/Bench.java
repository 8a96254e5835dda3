package dev.permacode.bench;

import dev.permacode.bench.data.Share;
import dev.permacode.bench.dense.DenseMachines;
import dev.permacode.bench.dense.DenseShard;
import dev.permacode.bench.scenario.BackupAndRestore;
import dev.permacode.bench.scenario.Cold;
import dev.permacode.bench.scenario.Columns;
import dev.permacode.bench.scenario.Commands;
import dev.permacode.bench.scenario.Copies;
import dev.permacode.bench.scenario.Counts;
import dev.permacode.bench.scenario.DailyErasures;
import dev.permacode.bench.scenario.Decode;
import dev.permacode.bench.scenario.DirtyHours;
import dev.permacode.bench.scenario.Faults;
import dev.permacode.bench.scenario.Fleet;
import dev.permacode.bench.scenario.Gateway;
import dev.permacode.bench.scenario.History;
import dev.permacode.bench.scenario.Hourly;
import dev.permacode.bench.scenario.Idle;
import dev.permacode.bench.scenario.InStore;
import dev.permacode.bench.scenario.Inputs;
import dev.permacode.bench.scenario.JoinedLoads;
import dev.permacode.bench.scenario.LargeTable;
import dev.permacode.bench.scenario.Memory;
import dev.permacode.bench.scenario.MovingIn;
import dev.permacode.bench.scenario.OnWorkers;
import dev.permacode.bench.scenario.Outage;
import dev.permacode.bench.scenario.Overlap;
import dev.permacode.bench.scenario.Reads;
import dev.permacode.bench.scenario.Rebuild;
import dev.permacode.bench.scenario.Scale;
import dev.permacode.bench.scenario.SingleLookups;
import dev.permacode.bench.scenario.SmallFiles;
import dev.permacode.bench.scenario.SmallLoads;
import dev.permacode.bench.scenario.Spark;
import dev.permacode.bench.scenario.Streams;
import dev.permacode.bench.scenario.Tables;
import dev.permacode.bench.scenario.Timeline;
import dev.permacode.bench.stream.Produce;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The entry point of bin/bench. */
@Command(
    name = "bench",
    description = "Times Permacode, and checks every answer.",
    subcommands = {
      Hourly.class,
      Inputs.class,
      Faults.class,
      Overlap.class,
      SmallLoads.class,
      JoinedLoads.class,
      Streams.class,
      SingleLookups.class,
      Produce.class,
      History.class,
      Reads.class,
      Commands.class,
      Decode.class,
      MovingIn.class,
      BackupAndRestore.class,
      DailyErasures.class,
      Copies.class,
      Rebuild.class,
      Outage.class,
      Idle.class,
      Counts.class,
      Columns.class,
      Tables.class,
      LargeTable.class,
      InStore.class,
      SmallFiles.class,
      OnWorkers.class,
      Timeline.class,
      Fleet.class,
      DirtyHours.class,
      Gateway.class,
      Memory.class,
      Cold.class,
      Spark.class,
      Scale.class,
      DenseShard.class,
      DenseMachines.class,
      Generate.class,
      Check.class,
      Read.class,
      Tally.class,
      RecordTimeline.class,
      MergeTimelines.class
    })
public final class Bench {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  private Bench() {}

  static CommandLine commandLine() {
    return new CommandLine(new Bench())
        .registerConverter(Share.class, Share::parse)
        .setExecutionExceptionHandler(
            (failure, command, parsed) -> {
              if (!(failure instanceof BenchException)) {
                throw failure;
              }
              command.getErr().println("bench: " + failure.getMessage());
              return 1;
            });
  }

  public static void main(String[] arguments) {
    System.exit(commandLine().execute(arguments));
  }
}
