package dev.permacode.faults;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.env.Address;
import dev.permacode.core.security.Credential;
import dev.permacode.faults.clients.Launcher;
import dev.permacode.faults.clients.Library;
import dev.permacode.faults.clients.Recorder;
import dev.permacode.faults.clients.Waits;
import dev.permacode.faults.clients.Workload;
import dev.permacode.faults.cluster.Folders;
import dev.permacode.faults.trials.Trial;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "record",
    description =
        "Load and read a test cluster while something else fails it, then check."
            + " It leaves three new dictionaries there. With TLS, name an admin's credential in PERMACODE_CREDENTIAL.")
final class RecordCommand implements Callable<Integer> {
  @Option(names = "--cluster", paramLabel = "HOST:PORT[,...]", required = true)
  String cluster = "";

  private final Optional<Path> credential =
      Optional.ofNullable(System.getenv("PERMACODE_CREDENTIAL"))
          .filter(file -> !file.isEmpty())
          .map(Path::of);

  @Option(names = "--dir", required = true, description = "A new folder for the record.")
  Path folder = Path.of("");

  @Option(names = "--seconds", description = "The faults must have ended by then.")
  int seconds = 300;

  @Option(names = "--seed", description = "Chooses the strings, and names the dictionaries.")
  long seed = 1;

  @Override
  public Integer call() throws IOException {
    Path record = Files.createDirectories(folder).resolve(Trial.RECORD);
    try (Recorder recorder = new Recorder(record);
        Permacode probe = connect(15);
        Permacode patient = connect(6);
        Permacode impatient = connect(1)) {
      Launcher launcher = new Launcher(Faults.permacode(), cluster, "", credential);
      Path files = Files.createTempDirectory(folder, "files");
      Workload workload =
          new Workload(recorder, new Library(probe, recorder), launcher, files, seed);
      workload.createDictionaries();
      workload.start(List.of(new Library(patient, recorder), new Library(impatient, recorder)));
      Waits.sleep(seconds * 1000L);
      workload.finish();
      Folders.delete(files);
    }
    Verdict verdict = new Verdict();
    verdict.judge(record);
    return verdict.conclude(0, 1);
  }

  private Permacode connect(int timeoutSeconds) {
    return Permacode.connect(
        Address.parseList(cluster),
        ClientOptions.defaults()
            .withTimeout(Duration.ofSeconds(timeoutSeconds))
            .withCredential(credential.map(Credential::read).orElse(null)));
  }
}
