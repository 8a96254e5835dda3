package dev.permacode.cli.commands;

import dev.permacode.cli.support.Exit;
import dev.permacode.cli.support.Size;
import dev.permacode.core.env.Address;
import dev.permacode.gateway.Gateway;
import dev.permacode.gateway.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Only this command has the gateway on its class path, so no field may be of its types. */
@Command(description = "Serve load, encode and decode over Arrow Flight and JSON, until SIGTERM.")
final class GatewayCommand implements Callable<Integer> {
  @Option(names = "--flight", paramLabel = "HOST:PORT", description = "Default: ${DEFAULT-VALUE}.")
  Address flight = Address.parse("127.0.0.1:8815");

  @Option(names = "--http", paramLabel = "HOST:PORT", description = "Default: ${DEFAULT-VALUE}.")
  Address http = Address.parse("127.0.0.1:8816");

  @Option(
      names = "--calls",
      paramLabel = "N",
      description = "How many run at once on each port. Default: 8, or fewer in little memory.")
  @Nullable Integer calls;

  @Option(
      names = "--idle-limit",
      paramLabel = "SECONDS",
      description = "How long a Flight client may neither write nor read. Default: 600.")
  Duration idleLimit = Duration.ofMinutes(10);

  /** Only checked here: the launcher has sized the JVM by it. */
  @Option(names = "--memory", paramLabel = "SIZE", description = "This process's whole budget.")
  @Nullable Size memory;

  @Mixin final HttpNames httpNames = new HttpNames();
  @Mixin final ClusterOptions cluster = new ClusterOptions();
  @Mixin final PortSecurityOptions ports = new PortSecurityOptions();

  private final Exit exit;

  GatewayCommand(Exit exit) {
    this.exit = exit;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Settings settings =
        new Settings(
            cluster.addresses(),
            cluster.clientOptions(),
            ports.security(),
            flight,
            http,
            httpNames.with(flight),
            calls,
            idleLimit);
    Gateway.run(settings, System.out::println, exit::awaitSignal);
    return Exit.DONE;
  }
}
