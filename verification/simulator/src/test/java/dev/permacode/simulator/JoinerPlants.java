package dev.permacode.simulator;

import dev.permacode.simulator.Plant.Edit;
import java.util.List;

/** Bugs in how get-or-assign calls are joined. */
final class JoinerPlants {
  static final List<Plant> ALL =
      List.of(
          new Plant(
              "joined calls are judged together",
              "test GetOrAssignTest othersRowsDiluteNoCallsInvalidOnes",
              new Edit("client.SharedLoads", "isSurelyAdmitted(call, base, screen)", "true")),
          new Plant(
              "one call's refusal is given to all that it was joined with",
              "test GetOrAssignTest ofTwoCallsWithRivalSpellingsTheFirstIsLetIn",
              new Edit("client.SharedLoads", "joined.size() > 1", "false")),
          new Plant(
              "a refused load that could not withdraw gives its words to other calls",
              "test GetOrAssignTest soIsOneThatCouldNotWithdraw",
              new Edit("client.SharedLoads", "first.kind() == Kind.INVALID", "false")),
          new Plant(
              "a call whose answer was lost is told that it committed nothing",
              "test JoinerTest afterALostAnswerNoFailureSaysThatNothingWasCommitted",
              new Edit("client.JoinerLink", "calls.forEach(AssignCall::noteLostTry);", "")),
          new Plant(
              "a client sends a full joiner as much again",
              "test JoinerTest aClientThatIsTurnedAwaySendsLittleAgain",
              new Edit("client.JoinerLink", "noteTurnedAway(calls);", "")),
          new Plant(
              "a joiner ignores the versions that its caller has seen",
              "test JoinerTest aCallerThatHasSeenALostVersionGetsNoCodes",
              new Edit("client.Joiner", "request.seen()", "List.of()")),
          new Plant(
              "known values are answered under the last load's rule",
              "test JoinerTest knownValuesAreNotAnsweredUnderARuleThatHasJustBeenAltered",
              new Edit("client.SharedLoads", "each.holdsIn(latest)", "true")),
          new Plant(
              "a cell that was invalid in the last load's version stays so",
              "test JoinerTest aRawIdThatHasJustBeenLoadedIsNoLongerInvalid",
              new Edit("client.KnownCalls", "invalid == 0 ||", "true ||")),
          new Plant(
              "a known value that skipped its lookup waits for a stalled load",
              "test JoinerTest aKnownValueThatSkippedItsLookupIsAnsweredWhenLoadsStall",
              new Edit("client.SkippedLookups", "lookUpLate.accept(stalled);", "")),
          new Plant(
              "a known value that skipped its lookup fails with the others' load",
              "test JoinerTest norDoesItFailWithALoadThatIsRefusedAtOnce",
              new Edit("client.SharedLoads", "call.skippedLookup &&", "false &&")),
          new Plant(
              "a joiner goes on under any name",
              "test JoinerTest knownValuesAreNotAnsweredByADictionaryThatHasJustLostItsName",
              new Edit("client.Joiner", "requiring(terms.name())", "requiring(\"\")")),
          new Plant(
              "a joiner answers from the version before its load",
              new Edit("client.SharedLoads", "load.committedVersion()", "load.base()")));

  private JoinerPlants() {}
}
