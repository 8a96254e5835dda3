package dev.permacode.bench.lab;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.bench.BenchException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A gateway of the cluster, and the Python program that calls it. */
public final class GatewayProcess implements Closeable {
  static final int PORTS = 2;

  private final Process process;
  private final Map<String, String> addresses;

  public GatewayProcess(Cluster cluster, List<String> arguments) throws IOException {
    // The JDK keeps only five idle connections otherwise.
    System.setProperty("http.maxConnections", "1024");
    int port = cluster.basePort() + cluster.size() + FarWitness.PORTS;
    String flight = "127.0.0.1:" + port;
    String http = "127.0.0.1:" + (port + 1);
    List<String> command = new ArrayList<>(List.of(cluster.launcher().toString(), "gateway"));
    command.addAll(List.of("--cluster", cluster.address(), "--flight", flight, "--http", http));
    cluster
        .credential()
        .ifPresent(admin -> command.add("--credential=" + admin.resolveSibling("node.pem")));
    command.addAll(arguments);
    addresses =
        Map.of(
            "flight",
            (cluster.credential().isPresent() ? "grpc+tls://" : "grpc://") + flight,
            "http",
            "//" + http,
            "package",
            cluster.launcher().resolveSibling("../connectors/python/src").toString(),
            "credential",
            cluster.credential().map(Path::toString).orElse(""));
    process = new ProcessBuilder(command).redirectError(Redirect.INHERIT).start();
    if (process.inputReader().readLine() == null) {
      throw new BenchException("The gateway did not start.");
    }
  }

  /** Runs gateway_bench.py, which says what the job's fields are, and returns what it prints. */
  public JsonNode call(String python, Map<String, Object> job) throws IOException {
    Map<String, Object> fields = new HashMap<>(job);
    fields.putAll(addresses);

    fields.put("pid", process.pid());
    try (InputStream script =
        Objects.requireNonNull(getClass().getResourceAsStream("/gateway/gateway_bench.py"))) {
      String program = new String(script.readAllBytes(), UTF_8);
      return JsonMapper.shared()
          .readTree(
              Child.run(
                  List.of(python, "-c", program, JsonMapper.shared().writeValueAsString(fields))));
    }
  }

  /** Makes one JSON call, on a connection that is kept for the next. Not with TLS. */
  public JsonNode post(String op, Map<String, Object> fields) throws IOException {
    URLConnection call =
        URI.create("http:" + addresses.get("http") + "/v1/" + op)
            .toURL()
            .openConnection(Proxy.NO_PROXY);
    call.setDoOutput(true);
    call.setRequestProperty("Content-Type", "application/json");
    JsonMapper.shared().writeValue(call.getOutputStream(), fields);
    try (InputStream answer = call.getInputStream()) {
      return JsonMapper.shared().readTree(answer.readAllBytes());
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
