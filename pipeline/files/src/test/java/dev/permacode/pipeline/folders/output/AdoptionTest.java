package dev.permacode.pipeline.folders.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.env.SystemScheduler;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Hours that shared a folder before there were revisions. */
final class AdoptionTest extends OneLake {
  private static final String RANDOM = new UUID(1, 1).toString();
  private static final String FORGOTTEN =
      """
        "files":{},"removed_by":"forget",
        "withdrawn":{"eu/a.txt":{"path":"","bytes":1,"whole":true,"fingerprint":""}}""";

  private void earlierLoad(String id, String file) throws IOException {
    lake.earlierManifest(id, "\"files\":{\"%s.txt\":5}".formatted(file));
    putRow(file);
  }

  private void putRow(String file) {
    store.objects.put("/lake/out/" + file + ".txt", "x 000".getBytes(UTF_8));
  }

  private void adopt() throws IOException {
    assertThat(Adoption.adopt(lake.at("out"), new SystemScheduler(), false).folders()).isOne();
  }

  @Test
  void aRestatedHourStaysOutAndNewHoursNeedNoRevision() throws IOException {
    lake.earlierManifest("h1", "\"files\":{},\"replaced_by\":\"load fixed into d\"");
    earlierLoad("fixed", "a");
    earlierLoad("h2", "b");
    adopt();
    load("c --id h3 --append");
    refuse("z --id h1 --append", "at revision 2");
    refuse("a=y --id h1 --append --revision 2", "belongs to load fixed");
    assertHolds("a b c");
  }

  @Test
  void anHourThatHadNoIdIsRestatedUnderTheOneThatTheRefusalGives() throws IOException {
    earlierLoad(RANDOM, "a");
    earlierLoad(new UUID(2, 2).toString(), "b");
    adopt();
    String refusal = lake.alone(LoadLine.of("a=y --id h1 --append --revision 2"));
    assertThat(refusal).contains("a.txt belongs to");
    forgetNotes();
    load("a=y --append --revision 2 " + refusal.replaceAll(".*(--id \\w+).*", "$1"));
    assertHolds("a=y b");
  }

  @Test
  void anIdThatLooksRandomStillHasItsFiles() throws IOException {
    earlierLoad(RANDOM, "a");
    adopt();
    load("b --append --revision 2 --id " + RANDOM);
    assertHolds("b");
  }

  @Test
  void aForgottenPartitionIsNotFilledAgainBeforeItsFolderIsAdopted() throws IOException {
    lake.earlierManifest("h1", FORGOTTEN);
    refuse("a --out out/eu", "permacode adopt /lake/out");
    assertThat(Adoption.adopt(lake.at("out"), new SystemScheduler(), false).folders()).isEqualTo(2);
    refuse("a --out out/eu", "at revision 2");
  }

  @Test
  void aSecondTryFinishesAPartitionBeforeItDeletesTheEarlierManifest() throws IOException {
    earlierLoad("h1", "eu/a");
    byte[] earlier = store.objects.get("/lake/out/_permacode-h1.json");
    assertThat(Adoption.adopt(lake.at("out"), new SystemScheduler(), false).folders()).isEqualTo(2);
    // What a kill after the partition's entry leaves, once the drafts have expired.
    delete("out/_permacode");
    delete("out/eu/_permacode-");
    store.objects.put("/lake/out/_permacode-h1.json", earlier);
    assertThat(Adoption.adopt(lake.at("out"), new SystemScheduler(), false).folders()).isEqualTo(2);
    load("b --id h2 --append");
    assertHolds("b eu/a");
  }

  @Test
  void aJobKeepsOneIdWhereverTheFirstTryIsKilled() {
    atEveryStep(
        requests -> {
          earlierLoad(new UUID(2, 2).toString(), "eu/l");
          String late = store.objects.firstKey();
          String inPartition = new String(store.objects.remove(late), UTF_8).replace("eu/", "");
          store.objects.put(late.replace("out/", "out/eu/"), inPartition.getBytes(UTF_8));
          lake.earlierManifest(RANDOM, "\"files\":{\"a.txt\":5,\"eu/b.txt\":5}");
          List.of("a", "eu/b").forEach(this::putRow);

          Actors.Actor first =
              lake.actors.start(true, () -> Adoption.adopt(lake.at("out"), lake.actors, false));
          boolean lives = first.step(requests);
          first.kill();
          var _ = Adoption.adopt(lake.at("out"), new SystemScheduler(), false);

          String id =
              lake.alone(LoadLine.of("eu/b=y --id fix --append"))
                  .replaceAll(".*(--id [0-9a-f]{32}).*", "$1");
          forgetNotes();
          load("c eu/b=y --append --revision 2 " + id);
          assertHolds("c eu/b=y eu/l");
          return lives;
        });
  }

  @Test
  void anExportReplacesAnAdoptedOne() throws IOException {
    earlierLoad("nightly", "a");
    store.objects.replaceAll(
        (_, text) -> new String(text, UTF_8).replace("load", "export").getBytes(UTF_8));
    adopt();
    load("a=y --command export");
    assertHolds("a=y");
  }

  @Test
  void anAdoptedDecodeIsNotSaidToHaveHadOtherInput() throws IOException {
    lake.earlierManifest(
        "h1",
        """
        "files":{"a.txt":5},"contents":{"a.txt":{"crc32c":"0","rows":1,
         "input":{"path":"","bytes":2,"whole":true,"fingerprint":"with its PATHs"}}}""");
    putRow("a");
    store.objects.replaceAll(
        (_, text) -> new String(text, UTF_8).replace("load", "decode").getBytes(UTF_8));
    adopt();
    refuse("a --command decode", "no record of its input", "--revision 2");
    load("a --command decode --revision 2");
    assertHolds("a");
  }

  @Test
  void aRestatedPartitionStillLacksItsPart() throws IOException {
    earlierLoad("fixed", "eu/b");
    store.objects.replaceAll(
        (_, text) -> new String(text, UTF_8).replace("\"parts\":1", "\"parts\":2").getBytes(UTF_8));
    lake.earlierManifest("h1", FORGOTTEN);
    assertUnreadable("out/eu", "part 1/2");
    assertThat(Adoption.adopt(lake.at("out"), new SystemScheduler(), false).revision())
        .isEqualTo(2);
    assertUnreadable("out/eu", "part 1/2");
  }

  @Test
  void forgettingANoteDoesNotMakeAFolderPassForAdopted() throws IOException {
    failAtCommit("b");
    earlierLoad("h1", "a");
    assertThatThrownBy(this::forgetNotes).hasMessageContaining("permacode adopt");
    adopt();
    forgetNotes();
    assertHolds("a");
  }
}
