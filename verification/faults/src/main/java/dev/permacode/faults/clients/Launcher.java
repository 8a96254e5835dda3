package dev.permacode.faults.clients;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** How to run the permacode command against one cluster. */
public record Launcher(
    Path permacode,
    String addresses,
    String javaOptions,
    Optional<Path> credential,
    Optional<Bucket> bucket) {
  /** The Java option that undoes {@link #FRUGAL}. */
  public static final String BOTH_COMPILERS = " -XX:TieredStopAtLevel=4";

  /** These processes are many and short-lived, so the slower compiler would never pay. */
  private static final String FRUGAL = "-XX:TieredStopAtLevel=1 ";

  public Launcher(Path permacode, String addresses, String javaOptions, Optional<Path> credential) {
    this(permacode, addresses, javaOptions, credential, Optional.empty());
  }

  public ProcessBuilder command(List<String> arguments) {
    List<String> command = new ArrayList<>(List.of(permacode.toString()));
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("PERMACODE_CLUSTER", addresses);
    builder.environment().put("PERMACODE_JAVA_OPTS", FRUGAL + javaOptions);
    builder.environment().put("PERMACODE_CREDENTIAL", credential.map(Path::toString).orElse(""));
    bucket.map(Bucket::settings).ifPresent(builder.environment()::putAll);
    return builder;
  }
}
