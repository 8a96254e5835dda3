package dev.permacode.simulator;

import dev.permacode.simulator.Plant.Edit;
import java.util.List;

/** Bugs in restores that catch up, and in copies that have more shards. */
final class CopyPlants {
  static final List<Plant> ALL =
      List.of(
          new Plant(
              "a standby shows versions whose strings it lacks",
              "test StandbyTest whileItCatchesUpItServesWhatItHadWholeAndNothingElseChangesIt",
              new Edit("server.catalog.VersionLog", "state.lastWhole().orElse(head())", "head()")),
          new Plant(
              "a restore catches up from a version that its backup lacks",
              "test StandbyTest oneThatHasGoneItsOwnWayIsLeftAsItIs",
              new Edit("server.catalog.Copies", "!catalog.head(copy).equals(from)", "false")),
          new Plant(
              "a held original calls its head the latest after a takeover",
              "test StandbyTest aHeldOriginalHasNoLatestVersionOnceItIsTakenOver",
              new Edit("server.leader.Leader", "witness.requireTakeoversHeeded();", "")),
          new Plant(
              "a word on one dictionary's codes vouches for a copy",
              "test StandbyTest aWordAboveSomeCodeOfAnotherDictionaryStillStopsIt",
              new Edit(
                  "server.leader.Resumptions",
                  "sparesCopies = request.nothingLost()",
                  "sparesCopies = true")),
          new Plant(
              "a drop keeps a tie's code as a given one",
              "test StandbyTest switchesWithNoNewStringRetireNoCode",
              new Edit(
                  "server.catalog.CommandEffects",
                  "Closure::highestGiven",
                  "Closure::highestCode")),
          new Plant(
              "a copy is resumed beside its original",
              "test GrowthTest aCopyGivesNoCodeBesideItsOriginal",
              new Edit(
                  "server.leader.Resumptions",
                  "catalog.copies().refuseIfBesideATwin(layout.spec());",
                  "")),
          new Plant(
              "only the leader compares a copy with its original",
              "test GrowthTest aChangeAfterTheLeadersCheckCallsTheSwapOff",
              new Edit(
                  "server.catalog.CommandEffects",
                  "catalog.copies().whyNotReplace(word.original(), word.copy()).isEmpty()",
                  "true")));

  private CopyPlants() {}
}
