package dev.permacode.simulator;

import dev.permacode.simulator.Plant.Edit;
import java.util.List;

/** Bugs in a load's way from its writers to the commit, and in reads. */
final class LoadPlants {

  static final List<Plant> ALL =
      List.of(
          new Plant(
              "a node that is only late loses its work",
              "test SlowDisksTest nodesThatAreOnlyLateKeepTheirWork",
              new Edit("server.leader.Stragglers", "own - MARGIN * theirs >", "own >")),
          new Plant(
              "work moves early to stand-ins that are cold",
              "test EarlyMovesTest aShortPauseMovesWorkOnlyToWarmStandIns",
              new Edit("server.replica.Replica", "storedBytes.getAsLong() / 16 * 15", "0")),
          new Plant(
              "a silent node keeps its work though its stand-ins are warm",
              "test EarlyMovesTest aShortPauseMovesWorkOnlyToWarmStandIns",
              new Edit("server.leader.EarlyMoves", "struck.add(node);", "")),
          new Plant(
              "a node that was slow is never tried again",
              "test EarlyMovesTest aNodeThatIsLateTwiceRunningIsAvoidedForAWhile",
              new Edit("server.leader.SlowNodes", "FADING * old", "old")),
          new Plant(
              "pieces that are searched together get each other's codes",
              "test SlowDisksTest nodesThatAreOnlyLateKeepTheirWork",
              new Edit("server.replica.GroupSearch", "piece.from, end)", "0, end - piece.from)"),
              new Edit("server.replica.GroupSearch", "PIECE_STRINGS = 256", "PIECE_STRINGS = 0")),
          new Plant(
              "R5 a segment takes the strings of every run that shares a slice",
              "test SharedSlicesTest runsOutsideTheCrewAddNothingAndTheOthersGetTheirOwnCodes",
              new Edit(
                  "server.replica.Candidates",
                  "it.getValue().size() == it.getKey().sharers",
                  "true")),
          new Plant(
              "R2 pieces that share a slice get the codes of its first strings",
              "test SharedSlicesTest aWholeCrewGetsItsOwnCodes",
              new Edit("server.replica.Candidates", "members == null ? i : members[i]", "i")),
          new Plant(
              "R5 a piece is sent again with its hits in place of its misses",
              "test SlowDisksTest stringsThatHaveCodesAreNotSentAgain",
              new Edit("client.load.Misses", "codes[i] == Codes.NONE", "codes[i] != Codes.NONE")),
          new Plant(
              "R2 a new string gets a code when it is offered",
              new Edit(
                  "server.replica.GroupSearch",
                  "candidates.add(",
                  "for (int i = 0; i < found.missCount; i++)"
                      + " found.codes[found.misses[i]] = offer.base().size() + 1 + i;"
                      + " candidates.add(")),
          new Plant(
              "a load commits while its writer withholds that",
              "test PreparedLoadTest aRerunTakesThePlaceOfAWriterThatDiedThen",
              new Edit("server.leader.Coordinator", "proposal.terms().withheld()", "false")),
          new Plant(
              "R5 a shard that a lone run touches is acknowledged as empty",
              "test QuietClusterTest aLoadOfOneRowSendsOnePieceAndStagesOnItsHolders",
              new Edit("server.replica.Replica", "!run.touches(shard)", "true")),
          new Plant(
              "a resting voter sleeps through a caller's need",
              "test QuietClusterTest aCallerHasAFrozenLeaderReplacedBeforeTheRestingTimeout",
              new Edit("server.CatalogService", "!isRoutine(request)", "false")),
          new Plant(
              "status goes by what nodes said during a rest",
              "test QuietClusterTest statusShowsANodeThatFrozeDuringTheRest",
              new Edit("server.leader.Leader", "pulses.refresh();", "")),
          new Plant(
              "R4 a stale replica answers",
              new Edit(
                  "server.replica.Replica", "holding.provenThrough(version)", "holding.chain()")),
          new Plant(
              "R5 a lost piece reads as empty",
              new Edit(
                  "server.replica.Candidates",
                  "held.byNumber.size() != held.total",
                  "held.total < 0")),
          new Plant(
              "R5 a run that lost doesn't look for its strings",
              new Edit("client.load.WriterRun", "!withMisses(pieces).isEmpty()", "false")),
          new Plant(
              "R6 the rebase starts from the highest base",
              // Few, since the second edit alone is caught too, but only after hundreds.
              "run 1 20 1",
              new Edit(
                  "server.replica.Candidates",
                  "reduce(Finder.Checked::least)",
                  "reduce((a, b) -> a.size() > b.size() ? a : b)"),
              // The second search would refuse such a load for ever, which takes minutes to play.
              new Edit("storage.SecondSearch", "if (found) {", "if (false) {")),
          new Plant(
              "R7 one acknowledgement is enough",
              new Edit("server.leader.Quorums", ">= layout.spec().majority()", ">= 1")),
          new Plant(
              "a load commits under a rule that it did not read by",
              new Edit("server.leader.Loads", "report.rule() != rule", "false"),
              new Edit("client.Load", "id != participation.values.rule().id()", "false")),
          new Plant(
              "R4 a read of a lost version is answered from another history",
              new Edit("server.replica.Replica", "!shards.history.contains(version)", "false")),
          new Plant(
              "R7 the first acknowledgement is taken for the truth",
              new Edit(
                  "server.leader.Quorums",
                  "int alike = 0;",
                  "int alike = 0; if (answers(shard).anyMatch(slot -> !answer.equals(said.get(slot)))) return;")));

  private LoadPlants() {}
}
