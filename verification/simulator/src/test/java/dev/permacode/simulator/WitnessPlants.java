package dev.permacode.simulator;

import dev.permacode.simulator.Plant.Edit;
import java.util.List;

/** Bugs in the keeping of the witness. The storms catch those that name no test. */
final class WitnessPlants {
  private static final String ROUND = "server.leader.WitnessRound";
  private static final String KEEPER = "server.leader.WitnessKeeper";
  private static final String LEADER = "server.leader.Leader";
  private static final String RIVALS = "server.witness.Rivals";
  private static final String HISTORIES = "test HistoriesTest noCommandsAndRestoresGiveACodeAgain";
  private static final String TAKEOVERS = "test TakeoverStormTest noCodeIsShownWithTwoValues";

  /** R13 alone would keep the load's files, and so hide a needless abort. */
  private static final Edit SWEEPS_UNWITNESSED =
      new Edit("server.replica.Replica", "witnessed.restrict(progress)", "progress");

  private static final Edit FORGETS_DROPS =
      new Edit("server.witness.DroppedRecords", "filter(counts)", "filter(_ -> false)");

  private static final Edit FORGETS_FLOORS =
      new Edit(ROUND, "floors.raisedBy(catalog, before.entriesWithKin().isEmpty())", "floors");

  static final List<Plant> ALL =
      List.of(
          new Plant(
              "a load is confirmed before the witness has it",
              new Edit(LEADER, "witness.confirm(dictionary, load.version().version());", "")),
          new Plant(
              "the witness is not held against the catalog",
              new Edit(ROUND, "before.reachedWithKin()", "List.of()")),
          new Plant(
              "an empty folder vouches as the witness",
              new Edit(ROUND, "before.vouchesAs(identity)", "true")),
          new Plant(
              "a resume below the witness's heads is taken",
              new Edit(ROUND, "owed.forEach(this::noteHighestCode);", "")),
          new Plant(
              "a version that the witness lacks is called the latest",
              "test WitnessTest aVersionThatItLacksIsNotTheLatest",
              new Edit(KEEPER, "version < head && !isStopped(dictionary)", "false"),
              new Edit(LEADER, "witness.requireRecordOf(dictionary, head);", ""),
              new Edit(LEADER, "witness.requireFitToRead(dictionary, head);", "")),
          new Plant(
              "a write that the leader has only read is taken not to have landed",
              "test ShownVersionsTest aLeaderThatReadsAWriteInTheWitnessCallsNoEarlierVersionTheLatest",
              new Edit("server.leader.Succession", "return furthestRead.get();", "return 0;")),
          new Plant(
              "a voter keeps quiet about a version that it has shown",
              "test ShownVersionsTest norDoesOneThatHearsEveryVoterInstead",
              new Edit(
                  "server.CatalogService",
                  "shownAhead.add(request.dictionary(), request.to());",
                  "")),
          new Plant(
              "a restart forgets that a voter may have shown a version",
              "test ShownVersionsTest evenIfThatVoterHasRestartedSince",
              new Edit("server.witness.ShownAhead", "|| !beforeTheStart.isEmpty()", "")),
          new Plant(
              "a failure after a proposal passes for a refusal",
              "test UnknownOutcomesTest aChangeThatFailsAfterItsProposalIsInDoubt",
              new Edit(
                  "server.leader.Changes",
                  "change.isInDoubt ? failure.afterChange() : failure",
                  "failure")),
          new Plant(
              "a resume of all forgets that it has given up voters",
              "test UnknownOutcomesTest aResumeOfAllThatFailsAfterItHasGivenUpVotersIsInDoubt",
              new Edit("client.Resumption", "if (!hasSentAToken)", "if (resumed.isEmpty())")),
          new Plant(
              "a fence rests on a copy of the witness",
              "test RestoredWitnessTest norDoesAWitnessWhoseFilesWereCopiedBack",
              new Edit("server.witness.Witness", "&& !file.isACopy()", "")),
          new Plant(
              "a restore's record stands in for its head",
              "test EndOfARestoreTest theLatestIsNotTheEmptyVersion",
              new Edit(KEEPER, "!it.isFreshRestore()", "true")),
          new Plant(
              "a stopped dictionary shows an unconfirmed version",
              "test UnwitnessedVersionTest soDoesADictionaryThatIsStoppedForAnothersLoss",
              new Edit(KEEPER, "&& mayHaveUnconfirmedCodes(dictionary, version)", "&& false")),
          new Plant(
              "a write that has lost its race confirms",
              "test WitnessTest ofTwoHistoriesThatBothRunOnlyOneConfirmsACode",
              new Edit(
                  ROUND,
                  "return old.replaceWith(next, office.scheduler);",
                  "return old.replaceWith(next, office.scheduler).or(() -> Optional.of(old));")),
          new Plant(
              "a stopped catalog leaves an old copy of the record as it is",
              "test OldRecordTest aStoppedCatalogBringsItUpToDate",
              new Edit(ROUND, "office.consensus::hasSeenPast", "_ -> false")),
          new Plant(
              "an old record keeps a dropped dictionary's old highest code",
              "test OldRecordTest itLearnsTheHighestCodeOfADroppedDictionary",
              FORGETS_DROPS,
              FORGETS_FLOORS),
          new Plant(
              "a drop tells the witness of codes that lost to another cluster",
              "test RivalsTest itsDropTellsOfNoCodeThatItNeverConfirmed",
              new Edit(
                  "server.catalog.CommandEffects",
                  "catalog.confirmedHead(id)",
                  "catalog.head(id)")),
          new Plant(
              "a new witness forgets a dropped restore",
              HISTORIES,
              new Edit(
                  "server.witness.DroppedRecords",
                  "filter(counts)",
                  "filter(counts).filter(it -> it.origin() == it.dictionary())"),
              FORGETS_FLOORS),
          new Plant(
              "an old record learns nothing of a stop's highest code",
              "test OldRecordTest itLearnsTheHighestCodeOfAHistoryThatWasLostAndNeverResumed",
              FORGETS_FLOORS),
          new Plant(
              "a rival's drop frees its codes",
              TAKEOVERS,
              new Edit(
                  RIVALS,
                  "(confirmed.size()) <= size()",
                  "(confirmed.size()) <= size() && !theirs.isDropped()")),
          new Plant(
              "a new witness takes the head for confirmed",
              TAKEOVERS,
              new Edit(RIVALS, "catalog.confirmedHead(dictionary)", "catalog.head(dictionary)")),
          new Plant(
              "a rival that a new witness lacks has no codes",
              "test KnownCodesTest norBeforeTheStandbyHasWrittenThere",
              new Edit(RIVALS, "!forks.containsKey(id)", "false")),
          new Plant(
              "a rival whose record is gone has no codes",
              "test KnownCodesTest norOnceItsRecordHasBeenMovedAway",
              new Edit(RIVALS, "hasTheCode || isUntold", "hasTheCode")),
          new Plant(
              "a takeover that only its owner file tells of is passed over",
              "test FormerOwnersTest norIfTheStandbysRecordWasLostToo",
              new Edit(KEEPER, "round.hasUntoldCodes(spec)", "false")),
          new Plant(
              "a standby forgets that an earlier witness knew its original",
              "test KnownCodesTest aStandbyOnANewWitnessNeedsACodeWhileItsOriginalHasNotWrittenThere",
              new Edit("server.witness.CodeFloors", "else if (isNewWitness)", "else if (false)")),
          new Plant(
              "a stop's code passes for the highest on a new witness",
              "test KnownCodesTest aWordThatNothingIsLostOpensNoOriginalThatWasTakenOver",
              new Edit(
                  KEEPER,
                  "!round.tellsOfARival(spec, Math.min(it.highestGiven(), size))",
                  "false")),
          new Plant(
              "an original is resumed below its standby's codes",
              "test KnownCodesTest anOriginalOnOldDisksGoesOnOnlyAboveItsStandby",
              new Edit(
                  "server.witness.Claims",
                  ".mapToLong(it -> it.head().size())",
                  ".mapToLong(_ -> 0)")),
          new Plant(
              "a resume that loses its race stops every dictionary",
              "test RivalsTest soDoesOneThatGivesTheCodeJustAsAResumeCommits",
              new Edit(RIVALS, ".filter(_ -> !isStopped)", ".filter(_ -> false)")),
          new Plant(
              "a missing record tells of no takeover",
              "test RivalsTest aHeldOriginalThatFindsNoRecordVouchesForNothing",
              new Edit(
                  ROUND, "return own.mark().isPresent()", "return own.mark().isEmpty() || true")),
          new Plant(
              "an entry forgets what another dictionary has lost",
              "test WitnessTest theResumeOfOneDictionaryKeepsWhatAnotherHasLost",
              new Edit(
                  ROUND,
                  "entryAfter(apart, lost, claims, rivals)",
                  "entryAfter(apart, List.of(), claims, rivals)"),
              FORGETS_FLOORS),
          new Plant(
              "a catalog that is not vouched for abandons a load",
              "test WitnessTest aConfirmedLoadThatARestoreReopensIsNotAbandoned",
              new Edit(
                  LEADER,
                  "options.abandonAfter(), witness.hasVouched()",
                  "options.abandonAfter(), true"),
              SWEEPS_UNWITNESSED),
          new Plant(
              "a catalog that is not vouched for lets a load be withdrawn",
              "test WitnessTest aConfirmedLoadThatARestoreReopensIsNotWithdrawn",
              new Edit(LEADER, "witness.requireVouchedFor(request.writer().dictionary());", ""),
              SWEEPS_UNWITNESSED),
          new Plant(
              "an earlier resume excuses a lost version",
              "test WitnessTest aLostVersionThatAddedNoCodeIsStillLost",
              new Edit("server.witness.Standing", "id == own[own.length - 1]", "false")),
          new Plant(
              "a resume keeps a code that another history has confirmed",
              "test WitnessTest aResumeKeepsNoCodeThatAnotherHistoryHasConfirmed",
              new Edit("server.witness.Standing", "code <= Math.min(", "code < Math.min(")),
          new Plant(
              "a forked dictionary's head is written to the witness",
              "test WitnessTest theResumeOfAnotherDictionaryConfirmsNoFork",
              new Edit(ROUND, "fork(it.dictionary()).isEmpty()).map(", "true).map(")),
          new Plant(
              "a lost rename goes unnoticed",
              "test HousekeepingTest aRestoreFromBeforeASwapOfNamesStopsLoads",
              new Edit("server.witness.Standing", "!lacksNewName(seen)", "true")),
          new Plant(
              "the witness forgets a dropped dictionary",
              "test HousekeepingTest aRestoreFromBeforeADropIsHeldToTheDroppedCodes",
              new Edit(ROUND, "filter(standing::isDropped)", "filter(_ -> false)"),
              new Edit(ROUND, "Stream.of(seen.asDropped())", "Stream.empty()"),
              FORGETS_DROPS,
              FORGETS_FLOORS),
          new Plant(
              "a drop in an old catalog deletes files at once",
              "test HousekeepingTest aDropInAnOldCatalogDeletesNothingWhileTheNewestCanBePutBack",
              new Edit("server.replica.Drops", "isFinal || !it.wasStopped()", "true")),
          new Plant(
              "a stopped original's files outlast its whole restore",
              "test StandbyTest anOriginalThatBecomesTheStandbyKeepsNoErasedValue",
              new Edit("server.replica.Drops", "isRestoredWhole(it, topology, others)", "false")),
          new Plant(
              "a stopped copy makes its original's drop final",
              "test HoldsAndStopsTest norDoesAWholeCopyThatIsStoppedToo",
              new Edit("server.replica.Drops", "!it.mayLackHistory()", "true")),
          new Plant(
              "a dictionary that is held makes a drop final",
              "test HoldsAndStopsTest aRestoreThatIsNotResumedDeletesNoFilesOfAStoppedDictionary",
              new Edit(
                  "server.replica.Drops", "Progress::takesLoads", "it -> !it.mayLackHistory()")),
          new Plant(
              "a restore goes on in its original's era",
              "test BackupTest aRestoreGoesOnAboveItsOriginalsCodesInAHistoryOfItsOwn",
              new Edit("server.catalog.VersionLog", "spec.isRestored()", "false")),
          new Plant(
              "a restore is resumed below another cluster's codes",
              "test BackupTest aNewClusterLearnsTheHighestCodeFromTheOldOnesWitness",
              new Edit(KEEPER, "catalog.state(spec.id()).isUnresumedRestore()", "false"),
              new Edit(KEEPER, "round.floorOf(spec)", "0")),
          new Plant(
              "a restore ends without a majority",
              "test BackupTest aRestoreWithoutAMajorityIsOfNoUseUntilItIsRunAgain",
              new Edit("server.leader.Restores", "!hasMajority || isWell(node)", "isWell(node)")),
          new Plant(
              "the word on a missing witness opens every dictionary",
              "test WitnessTest theWordOnOneDictionaryDoesNotVouchForAnother",
              new Edit(
                  "server.leader.Resumptions",
                  "office.propose(new Command.Halt(LostHistory.WITNESS_REPLACED, sparesCopies));",
                  "")),
          new Plant(
              "more alters make another history's rule an old one",
              "test RulesOfOtherHistoriesTest altersOfAStoppedOriginalHideNoRuleOfItsRestore",
              new Edit("server.catalog.RuleLog", "back > 0", "false")),
          new Plant(
              "a restore is resumed below the codes of its lost original",
              HISTORIES,
              new Edit(KEEPER, "besides(spec, round.carried(),", "besides(spec, List.of(),")),
          new Plant(
              "a name is resumed below the codes that another dictionary gave under it",
              HISTORIES,
              new Edit("server.witness.Standing", "it.spec().origin() != seen.origin()", "false")),
          new Plant(
              "init founds a cluster beside a known one",
              "test WitnessTest initBesideAKnownClusterNeedsTheTokenOfThisStart",
              new Edit(
                  "server.CatalogService",
                  "init.confirmation().equals(offer.text())",
                  "!init.confirmation().isEmpty()")));

  private WitnessPlants() {}
}
