package dev.permacode.cli.commands;

import dev.permacode.cli.support.KeptWithdrawals;
import dev.permacode.cli.support.OwnUserAndRoot;
import dev.permacode.cli.support.StateFolder;
import dev.permacode.core.security.Credential;
import dev.permacode.core.security.PortSecurity;
import dev.permacode.pipeline.support.UsageException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a command that listens. */
public final class PortSecurityOptions {
  /** Never from the environment, which is likely to name a client's credential. */
  @Option(
      names = "--credential",
      paramLabel = "FILE",
      description = "A node's credential. Every port then needs TLS and a credential.")
  @Nullable Path credential;

  @Option(
      names = "--insecure",
      description = "Listen anywhere in plain text, open to whoever can reach it.")
  boolean insecure;

  /** For a server with no folder of its own. */
  public PortSecurity security() throws IOException {
    return security(() -> StateFolder.find(System.getenv()));
  }

  PortSecurity security(Supplier<Optional<Path>> memory) throws IOException {
    if (credential == null) {
      return insecure
          ? PortSecurity.INSECURE
          : PortSecurity.loopbackFor(OwnUserAndRoot.onThisMachine());
    }
    UsageException.check(!insecure, "Give --credential or --insecure, and not both.");
    Credential given = Credential.read(credential);
    Optional<Path> folder = memory.get();
    return PortSecurity.tls(
        folder.isPresent() ? KeptWithdrawals.merge(given, folder.get()) : given);
  }
}
