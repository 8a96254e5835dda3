package dev.permacode.pipeline.output;

import static dev.permacode.pipeline.output.FolderOutlet.Option.OVERWRITE;
import static dev.permacode.pipeline.output.FolderOutlet.Option.REPLACE_PARTITIONS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.pipeline.output.FolderOutlet.Option;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Loads with no id that fail on data which has no name yet, and are then restated. */
final class StagedHoursTest extends HourlyLoads {
  /** Has it come out of staging, written before any restatement. */
  private String finish(String staging, String name) throws IOException {
    Files.move(folder.resolve(staging), folder.resolve("moved"));
    Files.setLastModifiedTime(folder.resolve(write(name, "bots")), FileTime.fromMillis(1000));
    return name;
  }

  /** A file system's clock may not have moved since the last load. */
  private String writeLater(String name, int hours) throws IOException {
    Path file = folder.resolve(write(name, "rows of hour " + hours));
    Files.setLastModifiedTime(file, FileTime.from(Instant.now().plusSeconds(3600L * hours)));
    return name;
  }

  @ParameterizedTest
  @CsvSource({"h2/_temporary, h2/p.txt", "h2/_temporary, h2", "h2, h2/p.txt"})
  void aRetryUnderOtherWordsDoesNotUndoARestatement(String first, String retry) throws Exception {
    write("h2/_temporary/0/p.txt", "bots");
    fail(first);
    finish("h2/_temporary", "h2/p.txt");
    write("fix/b.txt", "right");
    restateWithId("fix");
    assertThatThrownBy(() -> load(retry)).hasMessageContaining("has replaced");
    assertThat(read("out")).containsExactly("b.txt");
    options = new Option[] {OVERWRITE, REPLACE_PARTITIONS};
    load(retry);
    assertThat(read("out")).containsExactly("p.txt");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norWhereTheFolderHasPartitions(boolean forgotten) throws Exception {
    write("raw/_temporary/0/d2/p.txt", "bots");
    fail("raw/_temporary");
    finish("raw/_temporary", "raw/d2/p.txt");
    write("fix/d2/b.txt", "right");
    restateWithId("fix");
    if (forgotten) {
      forgetClaims();
    }
    assertThatThrownBy(() -> load("raw")).hasMessageContaining("has replaced");
  }

  @Test
  void aGlobWithOneMoreFolderDoesNotUndoAForgottenFailuresRestatement() throws Exception {
    write("eu/d1/a.txt", "amy");
    load("eu");
    write("eu/d2/_temporary/0/p.txt", "bots");
    fail("eu");
    finish("eu/d2/_temporary", "eu/d2/p.txt");
    write("fix/d2/b.txt", "right");
    restateWithId("fix");
    forgetClaims();
    write("us/d3/c.txt", "cat");
    assertThatThrownBy(() -> load("eu", "us")).hasMessageContaining("has replaced");
    assertMissed();
  }

  @Test
  void rowsThatAreNewerThanTheRestatementGoOnLanding() throws Exception {
    write("landing/_temporary/0/p.txt", "bots");
    write("landing/a.txt", "amy");
    fail("landing");
    write("fix/b.txt", "right");
    restateWithId("fix");
    for (int hour = 2; hour < 4; hour++) {
      Files.move(folder.resolve("landing"), folder.resolve("before" + hour));
      writeLater("landing/" + hour + ".txt", hour);
      load("landing");
    }
    assertThat(read("out")).containsExactly("2.txt", "3.txt", "b.txt");
  }

  @Test
  void aStagedNightDoesNotStopAGlobOverFreshExports() throws Exception {
    options = new Option[] {REPLACE_PARTITIONS};
    write("export/_temporary/0/p.txt", "bots");
    fail("export/_temporary", write("export/0.txt", "amy"));
    int night = 1;
    for (String name : new String[] {"a.txt", "0.txt", "b.txt", "0.txt"}) {
      Files.move(folder.resolve("export"), folder.resolve("night" + night));
      load(writeLater("export/" + name, night++));
      assertThat(read("out")).containsExactly(name);
    }
  }

  @Test
  void aRestatementOfAnotherDayDoesNotStopTheRetry() throws Exception {
    write("raw/d2/_temporary/0/p.txt", "bots");
    fail("raw");
    finish("raw/d2/_temporary", "raw/d2/p.txt");
    write("fix/d5/b.txt", "right");
    restateWithId("fix");
    load("raw");
    load("raw");
    assertThat(read("out")).containsExactlyInAnyOrder("1.txt", "d2/p.txt", "d5/b.txt");
  }
}
