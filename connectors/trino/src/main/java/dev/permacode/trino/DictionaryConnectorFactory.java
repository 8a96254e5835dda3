package dev.permacode.trino;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.env.Address;
import dev.permacode.core.security.Credential;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.Connector;
import io.trino.spi.connector.ConnectorContext;
import io.trino.spi.connector.ConnectorFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Makes a catalog from its properties. */
final class DictionaryConnectorFactory implements ConnectorFactory {
  static final String MOST_SCANNED = "permacode.max-scanned-values";

  private static final String CLUSTER = "permacode.cluster";
  private static final String CREDENTIAL = "permacode.credential";
  private static final String TIMEOUT = "permacode.timeout-seconds";
  private static final List<String> PROPERTIES =
      List.of(CLUSTER, CREDENTIAL, TIMEOUT, MOST_SCANNED);

  @Override
  public String getName() {
    return "permacode";
  }

  @Override
  public Connector create(String catalog, Map<String, String> config, ConnectorContext context) {
    if (!config.containsKey(CLUSTER) || !PROPERTIES.containsAll(config.keySet())) {
      throw new TrinoException(
          StandardErrorCode.CONFIGURATION_INVALID,
          "The catalog %s has the properties %s. It needs %s, and may have only %s."
              .formatted(catalog, config.keySet(), CLUSTER, PROPERTIES));
    }
    ClientOptions usual = ClientOptions.defaults();
    Duration timeout = Duration.ofSeconds(numberIn(config, TIMEOUT, usual.timeout().toSeconds()));
    long mostScanned = numberIn(config, MOST_SCANNED, 10_000_000);
    Credential credential =
        Optional.ofNullable(config.get(CREDENTIAL))
            .map(file -> Credential.read(Path.of(file)))
            .orElse(null);
    Permacode client =
        Permacode.connect(
            Address.parseList(config.getOrDefault(CLUSTER, "")),
            usual.withTimeout(timeout).withCredential(credential));
    return new DictionaryConnector(new Dictionaries(client), mostScanned);
  }

  private static long numberIn(Map<String, String> config, String name, long usual) {
    String text = config.getOrDefault(name, Long.toString(usual)).strip();
    if (!text.matches("[1-9][0-9]{0,14}")) {
      throw new TrinoException(
          StandardErrorCode.CONFIGURATION_INVALID, name + " must be a whole number above 0.");
    }
    return Long.parseLong(text);
  }
}
