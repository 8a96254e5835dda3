package dev.permacode.pipeline.folders.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.env.SystemScheduler;
import dev.permacode.pipeline.folders.manifest.Revision;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When {@code forget} succeeds, no retry brings back what was deleted. */
final class ForgettingTest extends OneLake {
  private Forgetting.Result forget(String... paths) throws Exception {
    return forgetting.all(Stream.of(paths).map(lake::at).toList(), null);
  }

  private void editLog(String folder, String field, String replacement) {
    store.objects.compute(
        "/lake/" + folder + "/_permacode/log/_1",
        (_, text) -> {
          assertThat(new String(text, UTF_8)).containsPattern(field);
          return new String(text, UTF_8).replaceAll(field, replacement).getBytes(UTF_8);
        });
  }

  @Test
  void itFailsForADeletedDayInWhichALateHourHasLanded() throws Exception {
    load("a --out out/eu/h0");
    delete("out/eu/");
    load("c --out out/eu/h1");
    assertThatThrownBy(() -> forget("out/eu"))
        .hasMessageContainingAll("Nothing was forgotten", "its own --out");
    assertThat(forget("out/eu/h0").closed()).isOne();
    assertThat(lake.alone(LoadLine.of("a --out out/eu/h0"))).contains("forgotten");
  }

  @Test
  void oneRecordedPathDoesNotHideAnotherThatIsNot() throws IOException {
    load("eu/a us/b");
    delete("out/us/");
    assertThatThrownBy(() -> forget("out/eu", "out/us"))
        .hasMessageContainingAll("out/eu", "1 of the 2");
    assertHolds("eu/a");
  }

  @Test
  void itCanBeRepeatedForAFileAndForAClosedFolder() throws Exception {
    load("a b eu/c");
    delete("out/a.");
    delete("out/eu/");
    assertThat(forget("out/a.txt", "out/eu").files()).isEqualTo(2);
    assertThat(forget("out/a.txt", "out/eu").files()).isZero();
  }

  @Test
  void itFailsForAnIdOrANoteThatIsNotThere() throws IOException {
    failAtCommit("a --id h");
    String note = "out/_permacode/open/" + lake.records("open").getFirst().name();
    load("a --id h");
    assertThatThrownBy(() -> forget(note)).hasMessageContaining("there is no note");
    assertThatThrownBy(() -> forgetting.all(List.of(lake.at("out")), "g"))
        .hasMessageContaining("no record of that id");
  }

  @ParameterizedTest
  @ValueSource(strings = {"out", "out/eu"})
  void anEmptiedTableIsClosedThoughItsLogDoesNotSayWhatWroteIt(String path) throws Exception {
    String table = "t --command bitmap --out out/eu";
    load("u --command bitmap --out out/us");
    load(table);
    editLog("out/eu", "\"started_micros\":\\d+", "\"started_micros\":null");
    delete("out/eu/t.");
    delete("out/eu/_permacode-");
    assertThat(forget(path).files()).isOne();
    assertThat(lake.alone(LoadLine.of(table))).contains("--reopen");
    assertHolds("us/u");
  }

  @Test
  void anEmptiedDayIsClosedWithTheHoursThatLeftNoLog() throws Exception {
    load("a --out out/eu/h0");
    load("b --out out/eu/h1");
    store.objects.put("/lake/out/eu/.DS_Store", new byte[1]);
    delete("out/eu/h0/");
    delete("out/eu/h1/b.");
    delete("out/eu/h1/_permacode-");
    assertThat(forget("out/eu").closed()).isOne();
    assertThat(lake.alone(LoadLine.of("a --out out/eu/h0"))).contains("forgotten");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anAdoptedHourThatExpiresWithItsManifestStaysOut(boolean logsItsFiles) throws Exception {
    lake.plantEarlier(LoadLine.of("a --id g"));
    var _ = Adoption.adopt(lake.at("out"), new SystemScheduler(), false);
    if (!logsItsFiles) {
      editLog("out", ",\"adopted\":\\{.*?}", "");
    }
    load("b --append --id h");
    delete("out/a.");
    delete("out/_permacode-" + new Revision("g", 1).idDigest());
    assertThat(forget("out").files()).isOne();
    refuse("a --append --id g", "forgotten", "--revision 2");
    load("c --append --id i");
    assertHolds("b c");
  }
}
