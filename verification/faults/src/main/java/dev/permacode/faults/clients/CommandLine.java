package dev.permacode.faults.clients;

import dev.permacode.faults.check.Event;
import dev.permacode.faults.check.Event.Call;
import dev.permacode.faults.check.Event.Input;
import dev.permacode.faults.check.Event.Outcome;
import dev.permacode.faults.check.Event.Version;
import dev.permacode.faults.cluster.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** The permacode command, with every run's exit status and output files put on record. */
final class CommandLine {
  /** Does nothing to a running command. A meddler returns whether it tried to end it. */
  static final Predicate<Process> UNDISTURBED = _ -> false;

  private static final int FILES_TO_SHARE = 4;
  private static final JsonMapper JSON = new JsonMapper();

  private record Ended(int status, boolean signalled, String out, String errors, Call call) {}

  private final Launcher launcher;
  private final Recorder recorder;
  private final Path folder;
  private boolean usesWorkers;
  private volatile boolean anOutputWasRead;

  CommandLine(Launcher launcher, Recorder recorder, Path folder) {
    this.launcher = launcher;
    this.recorder = recorder;
    this.folder = folder;
  }

  CommandLine usingWorkers() {
    CommandLine other = new CommandLine(launcher, recorder, folder);
    other.usesWorkers = true;
    return other;
  }

  /** All parts and runs of a load share one output folder, as they would in a user's job. */
  Outcome load(Subject subject, Input input, int timeoutSeconds, Predicate<Process> meddler) {
    try {
      Path home = Files.createDirectories(folder.resolve(input.loadId()));
      boolean isShared = usesWorkers && input.parts() == 1;
      List<Path> files = write(input, home, isShared ? FILES_TO_SHARE : 1);

      List<String> options =
          new ArrayList<>(
              List.of(
                  "--id=" + input.loadId(),
                  isShared ? "--on-workers" : "--part=" + input.part() + "/" + input.parts(),
                  "--out=" + nameOf(outputOf(input.loadId())),
                  // The traffic has values that look like a header, or like a whole row.
                  "--exact",
                  "--timeout=" + timeoutSeconds));
      files.forEach(file -> options.add(nameOf(file)));
      if (!usesWorkers) {
        options.add("--memory=256m");
      }
      Ended ended = run(subject, meddler, "load", options.toArray(String[]::new));
      List<@Nullable Long> codes = readCodes(outputOf(input.loadId()), files);
      Outcome outcome = outcomeOf(ended, input, codes != null);
      Version version =
          outcome == Outcome.COMMITTED ? Answer.versionIn(JSON.readTree(ended.out())) : null;
      // The file may be a rival run's, and so was seen only now.
      Call call = recorder.endCall(subject, "command", ended.call().startMicros());
      recorder.add(new Event.Load(call, input, outcome, version, codes, ended.errors()));
      return outcome;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** With a bucket, a file's object stands for it. */
  private String nameOf(Path file) {
    return launcher.bucket().isPresent() ? Bucket.URL + "/" + keyOf(file) : file.toString();
  }

  private String keyOf(Path file) {
    return folder.getFileName() + "/" + folder.relativize(file);
  }

  /** What is in a load's output folder and in its records. */
  List<String> filesOf(String loadId) {
    Path out = outputOf(loadId);
    return launcher
        .bucket()
        .map(it -> it.keysBelow(keyOf(out)))
        .orElseGet(() -> Folders.files(out).stream().map(Path::toString).toList());
  }

  private Optional<String> read(Path file) throws IOException {
    if (launcher.bucket().isPresent()) {
      return launcher.bucket().get().get(keyOf(file));
    }
    return Files.exists(file) ? Optional.of(Files.readString(file)) : Optional.empty();
  }

  private Path outputOf(String loadId) {
    return folder.resolve(loadId).resolve("out");
  }

  /** Decodes whatever a load's writers have left. */
  void readBack(Subject subject, String loadId, boolean calm) {
    try {
      Path out = Files.createTempDirectory(folder, "decoded");
      Ended ended =
          run(
              subject,
              UNDISTURBED,
              "decode",
              nameOf(outputOf(loadId)),
              "--out=" + out,
              "--timeout=8");
      recorder.expect(
          "a decode exits with 0, or 1 and a reason",
          ended.status() == 0 || (ended.status() == 1 && !ended.errors().contains("\tat ")),
          ended);
      if (ended.status() == 0) {
        anOutputWasRead = true;
      }
      List<@Nullable String> values = new ArrayList<>();
      for (Path file : filesIn(out, ".txt")) {
        Files.readAllLines(file).forEach(line -> values.add(line.isEmpty() ? null : line));
      }
      recorder.add(
          new Event.ReadBack(ended.call(), loadId, calm, ended.status() == 0 ? values : null));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void awaitOutputRead() {
    recorder.expectSoon("an output is read back", () -> anOutputWasRead ? "" : "None is.");
  }

  private static List<Path> filesIn(Path folder, String ending) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(each -> each.toString().endsWith(ending)).sorted().toList();
    }
  }

  private Outcome outcomeOf(Ended ended, Input input, boolean hasOutput) {
    boolean documented =
        switch (ended.status()) {
          case 0 -> hasOutput;
          case 1 -> ended.signalled() || !ended.errors().isBlank();
          case 3 -> ended.errors().contains(input.loadId());
          default -> ended.signalled();
        };
    recorder.expect(
        "a load exits with 0 and its file, 1 and a reason, or 3 and its id",
        documented && !ended.errors().contains("\tat "),
        ended);
    return switch (ended.status()) {
      case 0 -> Outcome.COMMITTED;
      case 1 -> Outcome.REFUSED;
      default -> Outcome.UNKNOWN;
    };
  }

  private List<Path> write(Input input, Path home, int count) throws IOException {
    List<String> lines = input.values().stream().map(v -> Objects.toString(v, "")).toList();
    List<Path> files = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      files.add(home.resolve("rows-" + (input.part() + i) + ".txt"));
      if (!Files.exists(files.get(i))) {
        Files.write(
            files.get(i), lines.subList(lines.size() * i / count, lines.size() * (i + 1) / count));
        launcher.bucket().ifPresent(it -> it.put(keyOf(files.getLast()), files.getLast()));
      }
    }
    return files;
  }

  /** Null unless every input has its output. */
  private @Nullable List<@Nullable Long> readCodes(Path out, List<Path> inputs) throws IOException {
    List<@Nullable Long> codes = new ArrayList<>();
    for (Path input : inputs) {
      Optional<String> text = read(out.resolve(input.getFileName()));
      if (text.isEmpty()) {
        return null;
      }
      text.get().lines().forEach(line -> codes.add(line.isEmpty() ? null : Long.valueOf(line)));
    }
    return codes;
  }

  void verify(Subject subject) throws IOException {
    Ended ended = run(subject, UNDISTURBED, "verify");
    recorder.expect("verify is clean at the end", ended.status() == 0, ended);
  }

  void export(Subject subject) throws IOException {
    Path out = Files.createTempDirectory(folder, "export");
    Ended ended = run(subject, UNDISTURBED, "export", "--format=csv", "--out=" + out);
    recorder.expect("export works at the end", ended.status() == 0, ended);
    if (ended.status() != 0) {
      return;
    }
    List<String> values = new ArrayList<>();
    List<Long> codes = new ArrayList<>();
    for (Path file : filesIn(out, ".csv")) {
      for (String line : Files.readAllLines(file).stream().skip(1).toList()) {
        int comma = line.lastIndexOf(',');
        values.add(line.substring(0, comma));
        codes.add(Long.valueOf(line.substring(comma + 1)));
      }
    }
    recorder.add(new Event.Exported(ended.call(), values, codes));
  }

  private Ended run(Subject subject, Predicate<Process> meddler, String verb, String... options)
      throws IOException {
    List<String> arguments = new ArrayList<>(List.of(verb, subject.name, "--json"));
    arguments.addAll(List.of(options));
    Path out = Files.createTempFile(folder, verb, ".out");
    Path errors = Files.createTempFile(folder, verb, ".err");
    long start = recorder.now();
    Process process =
        launcher
            .command(arguments)
            .redirectOutput(out.toFile())
            .redirectError(errors.toFile())
            .start();
    boolean signalled = meddler.test(process);
    if (!Waits.forExit(process, Recorder.PATIENCE.multipliedBy(2))) {
      recorder.expect("a command ends", false, arguments);
      process.destroyForcibly();
    }
    int status = process.onExit().join().exitValue();
    Call call = recorder.endCall(subject, "command", start);
    return new Ended(status, signalled, Files.readString(out), Files.readString(errors), call);
  }
}
