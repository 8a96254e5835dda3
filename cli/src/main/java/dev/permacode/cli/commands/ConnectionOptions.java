package dev.permacode.cli.commands;

import dev.permacode.cli.support.StateFolder;
import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.security.Credential;
import picocli.CommandLine.Option;

/** How a command reaches its cluster. */
final class ConnectionOptions extends ClusterOptions {
  static final String CREDENTIAL_VARIABLE = "PERMACODE_CREDENTIAL";

  @Option(
      names = "--credential",
      paramLabel = "FILE",
      description = "For a cluster with TLS. Default: $PERMACODE_CREDENTIAL.")
  String credential = invocation.variable(CREDENTIAL_VARIABLE);

  Permacode connect(ClientOptions options) {

    ClientOptions own =
        options
            .withCredential(
                credential.isEmpty() ? null : Credential.read(invocation.localPath(credential)))
            .withStateFolder(StateFolder.find(invocation.environment()).orElse(null));
    return invocation.caller().connect(addresses(), own);
  }
}
