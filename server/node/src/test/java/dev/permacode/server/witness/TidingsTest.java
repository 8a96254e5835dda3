package dev.permacode.server.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.SystemScheduler;
import dev.permacode.records.StoredAlteredRule;
import dev.permacode.records.StoredHead;
import dev.permacode.records.StoredPosition;
import dev.permacode.records.WitnessEntry;
import dev.permacode.records.WitnessEntry.Reached;
import dev.permacode.records.WitnessRecord;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TidingsTest {
  private static final long DICTIONARY = 7;
  private static final long BEFORE_THE_MOVE = 1;
  private static final long MOVED = 2;

  @Test
  void aRelativesRecordStandsInForNoLostOne() {
    Witness witness = Witness.named(new WitnessInMemory());
    WitnessFiles files = witness.files();
    Reached old =
        new Reached(
            DICTIONARY,
            "ids",
            new StoredHead(0, 0, 0, 0),
            new StoredAlteredRule(DICTIONARY, 0, ""),
            new long[0],
            List.of(),
            DICTIONARY,
            0,
            false,
            false,
            false,
            0,
            0,
            0,
            0);
    WitnessEntry entry = new WitnessEntry(List.of(old), List.of(), new long[0]);
    files
        .readRecord(BEFORE_THE_MOVE)
        .replaceWith(
            WitnessRecord.BLANK.confirming(entry, new StoredPosition(1, 1), 1),
            new SystemScheduler());
    assertThat(Tidings.read(files, witness.erasures(), MOVED).leaseOf(DICTIONARY, Set.of()))
        .isPresent();

    files.label(MOVED, 3);

    assertThat(Tidings.read(files, witness.erasures(), MOVED).leaseOf(DICTIONARY, Set.of()))
        .isEmpty();
  }
}
