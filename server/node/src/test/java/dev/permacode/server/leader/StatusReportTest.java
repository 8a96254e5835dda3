package dev.permacode.server.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.Address;
import dev.permacode.core.env.Budget;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Spool;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Member;
import dev.permacode.core.protocol.Milestone;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Tree;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.records.Command;
import dev.permacode.server.ManualClock;
import dev.permacode.server.SoloConsensus;
import dev.permacode.server.catalog.Catalog;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the leader says of a real catalog whose nodes all answer. */
class StatusReportTest {
  private static final Address FIRST = new Address("node", 1);
  private static final long DICTIONARY = 1;

  private Office office;
  private Pulses pulses;
  private Loads loads;
  private Movers movers;

  @BeforeEach
  void takeOffice(@TempDir Path folder) {
    Scheduler scheduler = new ManualClock();
    Catalog catalog = new Catalog(() -> new Spool(scheduler, new LocalDisk(folder), new Budget(0)));
    SoloConsensus log = new SoloConsensus(FIRST, catalog);
    office =
        new Office(
            scheduler,
            (_, _) -> new CompletableFuture<>(),
            catalog,
            log,
            1,
            Tree.FAN_OUT,
            new Displacements());
    pulses = new Pulses(office);
    loads = new Loads(office, pulses);
    movers = new Movers(office, pulses, loads, Scheduler.FOREVER);
    office.propose(new Command.Found(1, FormatLevel.newest()));
  }

  private List<Member> members() {
    return office.catalog.topology().members();
  }

  private void createOn(String racks) {
    for (String rack : racks.split(",", -1)) {
      office.propose(new Command.Admit(-1, new Address("node", members().size() + 1), rack));
    }
    DictionarySpec spec = new DictionarySpec(DICTIONARY, "users", 1, 16, 3, 64, 1);
    office.propose(new Command.Create(Placer.initial(spec, members())));
  }

  private ClusterStatus status() {
    return statusWithSeeds(1);
  }

  private ClusterStatus statusWithSeeds(int count) {
    List<Address> seeds = members().stream().limit(count).map(Member::address).toList();
    members().forEach(member -> pulses.answered(member.id(), sound()));
    return new StatusReport(office, pulses, movers)
        .build(loads, FIRST, seeds, new Seats(office, pulses, 1));
  }

  private static Reply.Health sound() {
    return new Reply.Health(
        0,
        0,
        List.of(),
        List.of(),
        "",
        true,
        0,
        0,
        Reply.Start.DONE,
        new Milestone.Testimony(Milestone.NONE, true),
        false,
        false,
        Optional.empty(),
        Reply.Space.NONE,
        false,
        List.of(),
        false,
        false);
  }

  @Test
  void itNamesTheRacksWhoseLossWouldStopLoads() {
    createOn("a,b,a,b");

    ClusterStatus status = status();
    assertThat(status.ready()).isTrue();
    assertThat(status.problems()).singleElement().asString().contains("racks", "a, b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a,b,a,b,c", "a,b,c", "a,a,a", ",,,"})
  void racksThatAreEnoughOrNotInUseAreNoProblem(String racks) {
    createOn(racks);
    assertThat(status().problems()).isEmpty();
  }

  @Test
  void itNamesTheRackThatHasEverySeed() {
    createOn("a,a,a,b,b,c,c");

    assertThat(statusWithSeeds(3).problems())
        .singleElement()
        .asString()
        .contains("rack a", "--seeds", "PERMACODE_CLUSTER");
    assertThat(statusWithSeeds(4).problems()).isEmpty();
  }

  @Test
  void aDrainedSeedInAnotherRackDoesNotCount() {
    createOn("a,a,b,b,c,c");
    office.propose(new Command.Drain(2));

    assertThat(statusWithSeeds(3).problems()).anyMatch(it -> it.contains("seeds is in rack a"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a,b,c", "a,a,a", ",,,", ",,,a,b,c"})
  void seedsInSeveralRacksOrWithNoOtherToGoToAreNoProblem(String racks) {
    createOn(racks);
    assertThat(statusWithSeeds(3).problems()).isEmpty();
  }

  @Test
  void itIsNotReadyWhileNoMoreLoadsMayOpen() {
    createOn(",,");
    for (int load = 1; load < 1024; load++) {
      office.propose(new Command.Begin(DICTIONARY, "load-" + load, 2));
    }
    assertThat(status().ready()).isTrue();

    office.propose(new Command.Begin(DICTIONARY, "last", 2));
    ClusterStatus status = status();
    assertThat(status.ready()).isFalse();
    assertThat(status.problems()).singleElement().asString().contains("1024 loads are open");
  }

  @Test
  void itSaysThatPort0IsNoAddress() {
    createOn(",,");
    office.propose(new Command.Admit(0, members().get(2).address(), ""));
    members().subList(0, 2).forEach(member -> pulses.answered(member.id(), sound()));

    assertThat(
            new StatusReport(office, pulses, movers)
                .build(loads, FIRST, List.of(), new Seats(office, pulses, 1))
                .problems())
        .anyMatch(problem -> problem.contains("node:0") && problem.contains("has no address"));
  }

  @Test
  void nodesThatWereLeftBehindOnOneHostAreDrainedInTurn() {
    createOn(",,,,");
    Address nowhere = new Address("node", 0);
    office.propose(new Command.Admit(0, members().get(3).address(), ""));
    office.propose(new Command.Admit(1, members().get(4).address(), ""));

    for (int turn = 0; turn < 2; turn++) {
      office.propose(new Command.Drain(office.catalog.memberAt(nowhere).orElseThrow().id()));
    }
    assertThat(members()).filteredOn(Member::draining).extracting(Member::id).containsExactly(3, 4);
  }
}
