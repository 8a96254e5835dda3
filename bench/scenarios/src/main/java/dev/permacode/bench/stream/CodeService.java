package dev.permacode.bench.stream;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.core.env.Address;
import dev.permacode.core.security.Credential;
import dev.permacode.core.strings.Strings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/** One producer's own connection to whatever gives the codes. */
public interface CodeService {
  /** A service without pipelining answers before it returns. */
  CompletableFuture<long[]> getOrAssign(Strings values) throws IOException;

  /** What a producer calls, and how. */
  enum Kind {
    JOINED,
    /** A feed that commits a load of its own for each call. */
    LOADS,
    VALKEY,
    POSTGRES
  }

  /**
   * Where to find one.
   *
   * @param credential a file, or empty
   */
  record Place(Kind kind, String address, String name, String credential) {
    public CodeService connect() throws IOException {
      return switch (kind) {
        case VALKEY -> new ValkeyService(Address.parse(address), name);
        case POSTGRES -> new PostgresService(address, name);
        case JOINED -> {
          Dictionary ids = open();
          yield values -> ids.getOrAssignAsync(values).thenApply(it -> it.codes().array());
        }
        case LOADS -> {
          Dictionary ids = open();
          yield values -> CompletableFuture.completedFuture(ids.load(values).codes().array());
        }
      };
    }

    private Dictionary open() {
      ClientOptions options =
          ClientOptions.defaults()
              .withCores(1)
              .withCredential(credential.isEmpty() ? null : Credential.read(Path.of(credential)));
      return Permacode.connect(Address.parseList(address), options).dictionary(name);
    }
  }
}
