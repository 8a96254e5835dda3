package dev.permacode.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs bin/permacode as a user would. Arguments may be paths, numbers or lists of arguments. */
public record Cli(List<String> program, Path folder, Map<String, String> environment) {
  /** The build names it. */
  public static final Path CHECKOUT = Path.of(System.getProperty("checkout", ".")).toAbsolutePath();

  public static final Path LAUNCHER = CHECKOUT.resolve("bin/permacode");

  /** Tests open copies of one cluster, which a command that remembered another run would refuse. */
  private static final Path STATE =
      CHECKOUT.resolve("target/state/" + ProcessHandle.current().pid() + "-" + System.nanoTime());

  /** A command in another checkout also builds the product, perhaps on two cores. */
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  private static boolean isBuilt;

  public static Cli in(Path folder) {
    return new Cli(List.of(LAUNCHER.toString()), folder, Map.of());
  }

  public Cli with(String variable, Object value) {
    Map<String, String> more = new HashMap<>(environment);
    more.put(variable, value.toString());
    return new Cli(program, folder, more);
  }

  public Cli launchedBy(Object... words) {
    return new Cli(flatten(List.of(words)), folder, environment);
  }

  /** Runs commands inside a script, in which {@code "$@"} is the command. */
  public Cli inShell(String script) {
    return launchedBy("bash", "-c", script, "bash", program);
  }

  public Result run(Object... args) throws Exception {
    return start(args).feed("").await();
  }

  /** Leaves standard input open. */
  public Running start(Object... args) throws IOException {
    if (program.contains(LAUNCHER.toString())) {
      buildOnce();
    }
    Path out = Files.createTempFile("permacode-test-", ".out");
    Path err = Files.createTempFile("permacode-test-", ".err");
    out.toFile().deleteOnExit();
    err.toFile().deleteOnExit();
    ProcessBuilder builder = new ProcessBuilder(flatten(List.of(program, List.of(args))));
    builder.environment().remove("PERMACODE_CLUSTER");
    builder.environment().remove("PERMACODE_CREDENTIAL");
    builder.environment().put("XDG_STATE_HOME", STATE.toString());
    builder.environment().putAll(environment);
    builder.directory(folder.toFile()).redirectOutput(out.toFile()).redirectError(err.toFile());
    return new Running(builder.command(), builder.start(), out, err);
  }

  /** Or whichever command came first would also print the build's news, and take its time. */
  private static synchronized void buildOnce() throws IOException {
    if (!isBuilt) {
      Process build =
          new ProcessBuilder(LAUNCHER.toString(), "--version").redirectErrorStream(true).start();
      String output = new String(build.getInputStream().readAllBytes(), UTF_8);
      assertThat(build.onExit().join().exitValue()).as(output).isZero();
      isBuilt = true;
    }
  }

  private static List<String> flatten(Collection<?> words) {
    return words.stream()
        .flatMap(
            word ->
                word instanceof Collection<?> list
                    ? flatten(list).stream()
                    : Stream.of(word.toString()))
        .toList();
  }

  public static void signal(String name, long pid) throws Exception {
    assertThat(new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid).start().waitFor())
        .isZero();
  }

  public static void waitUntil(Callable<Boolean> condition) throws Exception {
    long start = System.nanoTime();
    while (!condition.call()) {
      assertThat(Duration.ofNanos(System.nanoTime() - start)).isLessThan(Duration.ofMinutes(3));
      Thread.sleep(50);
    }
  }

  /** A command that has been started. Closing it kills it, if it still runs. */
  public record Running(List<String> command, Process process, Path out, Path err)
      implements AutoCloseable {
    /** Writes the whole of standard input. */
    public Running feed(String text) throws IOException {
      try (OutputStream in = process.getOutputStream()) {
        in.write(text.getBytes(UTF_8));
      }
      return this;
    }

    public Running signal(String name) throws Exception {
      Cli.signal(name, process.pid());
      return this;
    }

    public Result await() throws Exception {
      try {
        assertThat(process.waitFor(PATIENCE.toSeconds(), SECONDS)).as("%s ended", command).isTrue();
        return new Result(
            command, process.exitValue(), Files.readString(out), Files.readString(err));
      } finally {
        close();
      }
    }

    @Override
    public void close() {
      process.destroyForcibly().onExit().join();
    }
  }

  /** How a command ended. */
  public record Result(List<String> command, int status, String out, String err) {
    public Result succeeded() {
      assertThat(status).as("%s", this).isZero();
      return this;
    }

    /** Checks the status, and that the message has all the phrases and no stack trace. */
    public Result failed(int expected, String... phrases) {
      assertThat(status).as("%s", this).isEqualTo(expected);
      assertThat(err).contains("permacode: ").doesNotContain("\tat ", "Exception");
      for (String phrase : phrases) {
        assertThat(err).contains(phrase);
      }
      return this;
    }

    public JsonNode json() {
      return JsonMapper.shared().readTree(succeeded().out);
    }
  }
}
