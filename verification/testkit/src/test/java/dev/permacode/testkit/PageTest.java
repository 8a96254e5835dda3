package dev.permacode.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PageTest {
  private static final Page PAGE =
      new Page(
          """
          ## Shell
          ```sh
          word=one
          ```
          ```sh
          echo $word
          command -v permacode
          ```
          ```output
          one
          ```
          ## Java
          ```java
          import java.util.List;
          System.out.println(List.of(Duration.ZERO));
          ```
          ```output
          [PT0S]
          ```
          """);

  @TempDir Path folder;

  @Test
  void eachLanguageRunsAsOneProgram() throws Exception {
    assertThat(PAGE.runShell(Cli.in(folder)).out()).isEqualTo("one\n" + Cli.LAUNCHER + "\n");
    assertThat(PAGE.runJava(Cli.in(folder), "import java.time.*;").out()).isEqualTo("[PT0S]\n");
  }

  @Test
  void aWrongPageFails() {
    for (Page wrong :
        new Page[] {
          PAGE.replacing("word=one", "word=two"),
          PAGE.replacing("word=one", "word=one; false"),
          PAGE.section("Java")
        }) {
      assertThatThrownBy(() -> wrong.runShell(Cli.in(folder))).isInstanceOf(AssertionError.class);
    }
  }
}
