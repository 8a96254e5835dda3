package dev.permacode.cli.support;

import dev.permacode.store.Location;
import dev.permacode.store.Locations;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;

/**
 * One run of a command line. It may run in a worker, so a command takes its folder, environment and
 * streams from here, and never from its process.
 *
 * @param folder where relative paths start. The empty path is this process's own.
 */
public record Invocation(
    List<String> arguments, Path folder, Map<String, String> environment, Caller caller) {
  private static final ScopedValue<Invocation> CURRENT = ScopedValue.newInstance();

  public static Invocation ofThisProcess(String... arguments) {
    return new Invocation(List.of(arguments), Path.of(""), System.getenv(), new ThisProcess());
  }

  /** Only on the command's own thread, so keep it in a field. */
  public static Invocation current() {
    return CURRENT.get();
  }

  /** Runs a command, for which this is {@link #current}. */
  public int run(IntSupplier command) {
    return ScopedValue.where(CURRENT, this).call(command::getAsInt);
  }

  /** Empty if it is not set. */
  public String variable(String name) {
    return environment.getOrDefault(name, "");
  }

  /** A path that the user gave, local or in S3. */
  public Location location(String text) {
    return Locations.of(text, folder);
  }

  /** A path that the user gave, which must be local. */
  public Path localPath(String text) {
    return folder.resolve(Locations.localPath(text));
  }
}
