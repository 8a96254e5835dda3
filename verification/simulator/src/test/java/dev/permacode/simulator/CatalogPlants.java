package dev.permacode.simulator;

import dev.permacode.simulator.Plant.Edit;
import java.util.List;

/** Bugs in the catalog's state, its leader and the nodes' identities. */
final class CatalogPlants {

  static final List<Plant> ALL =
      List.of(
          new Plant(
              "R1 a commit doesn't check the head",
              new Edit(
                  "server.catalog.CommandEffects", "!log.head().equals(commit.parent())", "false")),
          new Plant(
              "R9 a move doesn't wait for its copy",
              new Edit("server.leader.Mover", "!health.isBehind(dictionary, move.shard())", "true"),
              new Edit(
                  "server.replica.Replica",
                  "!Shards.lacks(h, prove.at().version()) && shards.history.contains(prove.at())",
                  "true")),
          new Plant(
              "R10 a wiped node at an old address counts twice",
              new Edit(
                  "server.catalog.Topologies",
                  "occupant.map(Member::id).orElse(members.size())",
                  "members.size()"),
              new Edit("server.replica.Membership", "envelope.node() != id()", "false")),
          new Plant(
              "R11 a replaced leader says what is latest",
              "test LatestTest aLeaderThatWasReplacedInItsSleepDoesNotAnswer",
              new Edit(
                  "server.leader.Leader",
                  "long shownUpTo = succession.ruleOut();",
                  "long shownUpTo = 0;")),
          new Plant(
              "a leader that counts a replaced voter says what is latest",
              "test ReplacedProcessTest aLeaderThatStillCountsTheOldVoterCallsNothingTheLatest",
              new Edit(
                  "server.leader.Leader", "var _ = succession.ruleOut();", "office.barrier();"),
              new Edit(
                  "server.leader.Leader",
                  "long shownUpTo = succession.ruleOut();",
                  "office.barrier(); long shownUpTo = 0;")),
          new Plant(
              "the word on one dictionary opens all after lost disks",
              "test OldCatalogTest theWordOnOneDictionaryOpensNoOther",
              new Edit(
                  "server.catalog.CommandEffects",
                  "state.stopAll(halt.reason(), halt.sparesCopies());",
                  "{}")),
          new Plant(
              "a resume below a code that a node has seen is taken",
              new Edit("server.catalog.LostHistory", "after < highestSeen", "false"),
              new Edit(
                  "server.catalog.CommandEffects",
                  "resume.after() < closure.highestCode()",
                  "false")),
          new Plant(
              "a late alter undoes a later one",
              new Edit("server.catalog.CommandEffects", "old.revision() == set.revision()", "true"),
              new Edit("server.leader.Leader", ".revision() == request.revision()", " != null")),
          new Plant(
              "a rerun reads by today's rule",
              new Edit("server.catalog.VersionLog", "rules.at(version.version())", "rules.now()")),
          new Plant(
              "a commit forgets its spellings",
              new Edit("server.catalog.VersionLog", "commit.values().spellings()", "List.of()")),
          new Plant(
              "R10 a node takes the id of whoever has its address",
              new Edit("server.leader.Admissions", "requireStillAsking(join);", ""),
              new Edit("server.leader.Admissions", "join.rack(), before)", "join.rack())"),
              new Edit("server.leader.Admissions", "-> mustGiveWay(member, join)", "-> false"),
              new Edit("server.leader.Admissions", ".filter(now -> isUnchanged(now, join))", ""),
              new Edit("server.leader.Admissions", "now.id() == former.get().id()", "true"),
              new Edit(
                  "server.replica.Membership", "identity.node() >= 0 ? identity.node() :", "")),
          new Plant(
              "R10 a copy of a folder takes turns with the original",
              new Edit("server.leader.Admissions", "-> mustGiveWay(member, join)", "-> false")),
          new Plant(
              "R10 a process that has been replaced answers for its node",
              "test ReplacedProcessTest noLoadRestsOnTheOldProcess",
              new Edit(
                  "server.replica.Membership", "members.get(id()).process() == process", "true")),
          new Plant(
              "R10 a process that has been replaced takes its place back",
              "test ReplacedProcessTest itExitsEvenIfTheLeaderReachesOnlyIt",
              new Edit("server.leader.Admissions", "if (hasItsAdmission &&", "if (false &&")),
          new Plant(
              "a late first Join ends a drain",
              new Edit("server.leader.Admissions", "requireStillAsking(join);", "")),
          new Plant(
              "a draining node is given the replicas that it was copying",
              new Edit("server.leader.Mover", "plan::wants", "_ -> true")));

  private CatalogPlants() {}
}
