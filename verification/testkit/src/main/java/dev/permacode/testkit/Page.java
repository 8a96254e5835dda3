package dev.permacode.testkit;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.testkit.Cli.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * A page of the documentation, whose fenced examples can be run. The examples in one language run
 * as one program, which must succeed and print the lines of the {@code output} blocks that follow
 * them.
 */
public record Page(String text) {
  private static final Pattern FENCE = Pattern.compile("(?ms)^```(\\w*)\n(.*?)^```$");
  private static final Pattern IMPORT = Pattern.compile("(?m)^import .*;$");
  private static final String OUTPUT = "output";

  /** The name is relative to the checkout. */
  public static Page read(String name) throws IOException {
    return new Page(Files.readString(Cli.CHECKOUT.resolve(name)));
  }

  /** With something that only the reader knows, such as an address, filled in. */
  public Page replacing(String written, Object real) {
    assertThat(text).contains(written);
    return new Page(text.replace(written, real.toString()));
  }

  /** From a heading of level two or more, up to the next. */
  public Page section(String heading) {
    for (String section : text.split("(?m)^##+ ", -1)) {
      if (section.startsWith(heading + "\n")) {
        return new Page(section);
      }
    }
    throw new AssertionError("The page has no heading \"" + heading + "\".");
  }

  /** There is at least one. */
  public List<String> examples(String language) {
    List<String> examples =
        blocks().stream()
            .filter(block -> block.group(1).equals(language))
            .map(block -> block.group(2))
            .toList();
    assertThat(examples).as("The page's examples in %s", language).isNotEmpty();
    return examples;
  }

  /** Runs the {@code sh} examples, with the folder of {@code cli}'s program on the PATH. */
  public Result runShell(Cli cli) throws Exception {
    String path = cli.environment().getOrDefault("PATH", System.getenv("PATH"));
    return run(
        "sh",
        cli.with("PATH", Path.of(cli.program().get(0)).getParent() + ":" + path)
            .launchedBy("bash", "-euo", "pipefail"));
  }

  /** Gives the examples to the interpreter as a file. */
  public Result run(String language, Cli interpreter) throws Exception {
    return run(language, interpreter, "example." + language, String.join("\n", examples(language)));
  }

  /** Runs the {@code java} examples on the test's own JDK and class path. */
  public Result runJava(Cli cli, String imports) throws Exception {
    Cli java =
        cli.launchedBy(
            Jdk.CURRENT.resolve("bin/java"), "-cp", System.getProperty("java.class.path"));
    return run("java", java, "Example.java", javaProgram(imports));
  }

  /** The class {@code Example}, whose main method is the {@code java} examples. */
  public String javaProgram(String imports) {
    String examples = String.join("\n", examples("java"));
    return """
        %s
        %s
        public class Example {
        public static void main(String[] args) throws Exception {
        %s
        }
        }
        """
        .formatted(
            imports,
            IMPORT.matcher(examples).results().map(MatchResult::group).collect(joining("\n")),
            IMPORT.matcher(examples).replaceAll(""));
  }

  /** Checks a run of the examples in that language against the page. */
  public Result check(String language, Result result) {
    List<String> shown = new ArrayList<>();
    String last = "";
    for (MatchResult block : blocks()) {
      if (!block.group(1).equals(OUTPUT)) {
        last = block.group(1);
      } else if (last.equals(language)) {
        shown.addAll(block.group(2).lines().toList());
      }
    }
    result.succeeded();
    if (!shown.isEmpty()) {
      assertThat(result.out().lines()).containsSubsequence(shown);
    }
    return result;
  }

  private Result run(String language, Cli interpreter, String file, String program)
      throws Exception {
    return check(
        language, interpreter.run(Files.writeString(interpreter.folder().resolve(file), program)));
  }

  private List<MatchResult> blocks() {
    return FENCE.matcher(text).results().toList();
  }
}
