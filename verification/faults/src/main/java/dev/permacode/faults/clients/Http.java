package dev.permacode.faults.clients;

import dev.permacode.core.env.Address;
import dev.permacode.core.security.Credential;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Optional;

/** Calls one HTTP port, with TLS if there is a credential. */
public final class Http implements AutoCloseable {
  private final HttpClient client;
  private final String root;

  public Http(Address address, Optional<Path> credential) {
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    credential.ifPresent(file -> builder.sslContext(Credential.read(file).sslContext()));
    this.client = builder.build();
    this.root = (credential.isPresent() ? "https://" : "http://") + address;
  }

  public HttpResponse<String> get(String path) throws IOException {
    return send(path, HttpRequest.newBuilder());
  }

  HttpResponse<String> post(String path, String json) throws IOException {
    return send(
        path,
        HttpRequest.newBuilder()
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(json)));
  }

  private HttpResponse<String> send(String path, HttpRequest.Builder request) throws IOException {
    try {
      return client.send(
          request.uri(URI.create(root + path)).build(), HttpResponse.BodyHandlers.ofString());
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void close() {
    client.shutdownNow();
  }
}
