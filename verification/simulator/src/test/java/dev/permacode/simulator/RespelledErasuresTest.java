package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.LoadOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Reading;
import dev.permacode.core.values.ValueKind;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An import may store an id in another spelling than its original did. It is erased in both. */
class RespelledErasuresTest extends OperatedCluster {
  private static final String LOWER = "0f8fad5b-d9cb-469f-a165-70867728950e";
  private static final String UPPER = LOWER.toUpperCase(Locale.ROOT);

  RespelledErasuresTest() {
    super(new Scene(1, 3, 3, 1, 1 << 30, true));
  }

  private void alterTo(ValueKind kind) {
    call(it -> it.dictionary(IDS).alter(rule -> rule.withKind(kind)));
  }

  private void dropTheKind() {
    call(it -> it.dictionary(IDS).alterExactly(rule -> rule.withKind(ValueKind.BYTES)));
  }

  private void eraseCode(long code) {
    call(it -> it.dictionary(IDS).latest().erase(new Codes(new long[] {code})).awaitHidden());
  }

  private void goBackToTheBackup() {
    call(it -> it.drop(IDS));
    restoreBackupAs(IDS);
  }

  private boolean decodes(long code) {
    return !call(it -> it.dictionary(IDS).latest().decode(new Codes(new long[] {code}))).isNull(0);
  }

  private void assertResumesWithout(long code, String... spellings) {
    assertThat(decodes(code)).isFalse();
    call(it -> it.resume(IDS));
    for (String spelling : spellings) {
      assertThat(load(IDS, spelling)).isEqualTo(code);
    }
    assertThat(decodes(code)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRepeatedAlterMayPickAnotherSpelling(boolean backupIsEmpty) {
    if (!backupIsEmpty) {
      alterTo(ValueKind.BYTES);
      load(IDS, "a0000000-0000-4000-8000-000000000000");
    }
    backUp(IDS);
    load(IDS, "B0000000-0000-4000-8000-000000000000");
    long other = load(IDS, "C0000000-0000-4000-8000-000000000000");
    alterTo(ValueKind.UUID);
    long code = load(IDS, UPPER);
    eraseCode(code);
    goBackToTheBackup();

    alterTo(ValueKind.UUID);
    call(it -> importPair(it, IDS, "C0000000-0000-4000-8000-000000000000", other));
    call(it -> importPair(it, IDS, UPPER, code));

    assertResumesWithout(code, UPPER, LOWER);
    assertThat(decodes(other)).isTrue();
  }

  @Test
  void anImportBeforeTheLostAlterNeitherShowsTheIdNorGivesItASecondCode() {
    alterTo(ValueKind.BYTES);
    load(IDS, "1");
    backUp(IDS);
    alterTo(ValueKind.INTEGER);
    eraseCode(load(IDS, "007"));
    goBackToTheBackup();

    call(it -> importPair(it, IDS, "007", 2));
    assertThat(decodes(2)).isFalse();
    alterTo(ValueKind.INTEGER);
    call(it -> importPair(it, IDS, "007", 2));
    assertResumesWithout(2, "007", "7");
  }

  @Test
  void anImportMayComeAfterTheKindIsDropped() {
    alterTo(ValueKind.INTEGER);
    backUp(IDS);
    eraseCode(load(IDS, "007"));
    dropTheKind();
    goBackToTheBackup();

    dropTheKind();
    call(it -> importPair(it, IDS, "007", 1));

    assertResumesWithout(1, "007");
  }

  private static Codes loadSeven(Permacode client, String id) {
    LoadOptions options =
        new LoadOptions(id, 0, 1, true).withReading(Reading.DEFAULT.withKind(ValueKind.INTEGER));
    return client.dictionary(IDS).load(options, Strings.of(List.of("007"))).codes();
  }

  private void backUpAndLoadSeven() {
    alterTo(ValueKind.BYTES);
    load(IDS, "1");
    backUp(IDS);
    call(it -> loadSeven(it, "first"));
  }

  @Test
  void anImportThatLacksItsLoadsOwnKindIsRefused() {
    backUpAndLoadSeven();
    eraseCode(2);
    goBackToTheBackup();
    assertThat(failure(Kind.INVALID, it -> importPair(it, IDS, "007", 2))).contains("--as");
    call(it -> importPair(it, IDS, "7", 2));
    assertResumesWithout(2, "7");
    assertThat(failure(Kind.INVALID, it -> loadSeven(it, "second"))).contains("erased");
  }

  @Test
  void anErasureOfAnImportedIdReachesTheOriginalsSpelling() {
    backUpAndLoadSeven();
    long version = call(it -> it.dictionary(IDS).latest()).version();
    Scene.Client standby = startAStandby();
    standby.call(it -> importPair(it, IDS, "007", 2));
    standby.call(it -> it.resume(IDS));

    Codes seven = new Codes(new long[] {2});
    standby.call(it -> it.dictionary(IDS).latest().erase(seven).awaitHidden());
    scene.world.runFor(A_WHILE);

    assertThat(call(it -> it.dictionary(IDS).at(version).decode(seven)).isNull(0)).isTrue();
  }
}
