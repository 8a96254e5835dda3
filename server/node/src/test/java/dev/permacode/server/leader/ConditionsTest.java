package dev.permacode.server.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.protocol.CommitTerms;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.RuleState;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.RowTally;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.SpellingScan;
import dev.permacode.core.values.Spellings;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The dictionary has a second string, which only an earlier release has scanned. */
class ConditionsTest {
  private static final DictionarySpec SPEC = new DictionarySpec(1, "users", 1, 1, 1, 64, 1);

  private static RowTally tally(String value) {
    List<RowTally.Sighting> sightings = new ArrayList<>();
    RowTally.Example example = new RowTally.Example(value, "row 1");
    new SpellingScan()
        .scan(
            Strings.of(List.of(value)),
            (spelling, _) -> sightings.add(new RowTally.Sighting(spelling, false, example)));
    return new RowTally(1, 0, List.of(), true, sightings, List.of());
  }

  private static Optional<String> refusal(String value, long scanned) {
    Spellings held = new Spellings(tally("ann").spellings()).withScanned(scanned);
    Lineage lineage = new Lineage(new Head(2, 2, 7, 0), List.of(), List.of());
    return new Conditions(
            SPEC,
            lineage,
            new RuleState(Rule.DEFAULT, 0, held, 2, false),
            0,
            _ -> true,
            tally(value))
        .refusal(1, CommitTerms.NONE);
  }

  @Test
  void aNewSpellingWaitsUntilEveryStringHasHadThisReleasesScan() {
    assertThat(refusal("user_0017", 1)).get().asString().contains("Run this one again");
    assertThat(refusal("user_0017", 2)).isEmpty();
    assertThat(refusal("bob", 1)).isEmpty();
  }
}
