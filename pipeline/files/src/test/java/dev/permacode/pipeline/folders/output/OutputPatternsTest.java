package dev.permacode.pipeline.folders.output;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.dataset.Part;
import dev.permacode.pipeline.folders.input.Selection;
import dev.permacode.store.Audience;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A quoted pattern sees the hours in which it matches nothing. A shell's glob with one match can't,
 * since it gives just what a user would type to read that one file.
 */
final class OutputPatternsTest extends OneLake {
  private List<InputFile> read(String path) throws IOException {
    return Selection.of(lake.at(path)).expanded().codes().files();
  }

  private void assertOnlyThePatternSees(String pattern, String onlyMatch, String said)
      throws IOException {
    assertThatThrownBy(() -> read(pattern)).hasMessageContaining(said);
    assertThat(read(onlyMatch)).hasSize(1);
  }

  @Test
  void aRestatedHour() throws Exception {
    load("7-ads --id 7 --append");
    load("8-ads --id 8 --append --revision 2");
    assertOnlyThePatternSees("out/*-ads.txt", "out/7-ads.txt", "8-ads");
  }

  @Test
  void anHourThatIsAllInStaging() throws Exception {
    for (String file : List.of("t/hour=6/a.txt", "t/hour=7/_temporary/0/a.txt")) {
      assertThat(lake.at(file).create(Audience.EVERYONE, new byte[1])).isTrue();
    }
    assertOnlyThePatternSees("t/*/*.txt", "t/hour=6/a.txt", "hour=7");
  }

  @Test
  void aFailedDayWhoseNameIsAWord() throws Exception {
    load("a --out out/mon");
    failAtCommit("b --out out/tue");
    assertOnlyThePatternSees("out/*/*.txt", "out/mon/a.txt", "tue");
  }

  @Test
  void aDayWhoseFilesWereDeletedUntilItIsForgotten() throws Exception {
    load("a --out out/mon");
    load("b --out out/tue");
    delete("out/tue/b.");
    assertOnlyThePatternSees("out/*/*.txt", "out/mon/a.txt", "b.txt is missing");
    assertThat(forgetting.deleted(lake.at("out/tue"))).isPositive();
    assertThat(read("out/*/*.txt")).hasSize(1);
  }

  @Test
  void aPartitionThatWasDeletedWholeUntilItIsForgotten() throws Exception {
    load("mon/a tue/b");
    delete("out/tue/");
    assertOnlyThePatternSees("out/*/*.txt", "out/mon/a.txt", "tue is missing");
    assertThatThrownBy(() -> read("out/[mt]*")).hasMessageContaining("tue is missing");
    assertThat(read("out/m*/*.txt")).hasSize(1);
    assertThat(forgetting.deleted(lake.at("out/tue"))).isPositive();
    assertThat(read("out/*/*.txt")).hasSize(1);
  }

  @Test
  void aPartitionThatWasEmptiedUntilItIsForgotten() throws Exception {
    load("mon/a tue/b");
    delete("out/tue/");
    assertThat(lake.at("out/tue/.b.txt.crc").create(Audience.EVERYONE, new byte[1])).isTrue();
    Selection all = Selection.of(lake.at("out/*/*.txt")).expanded();
    assertThatThrownBy(() -> all.values(Part.WHOLE)).hasMessageContaining("tue is missing");
    assertThat(forgetting.deleted(lake.at("out/tue"))).isPositive();
    assertThat(read("out/*/*.txt")).hasSize(1);
  }
}
