package dev.permacode.release;

import dev.permacode.testkit.Cli;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * Plays a kubelet's part for one pod of the chart. Its container is a process with a loopback
 * address of its own, and its volumes are folders.
 */
final class PlayedPod implements AutoCloseable {
  final String name;
  private final JsonNode container;
  private final Path folder;
  private final Map<String, Path> mounts = new LinkedHashMap<>();
  private final Map<String, String> variables = new LinkedHashMap<>();
  private final Cli cli;
  String address;
  private Cli.Running process;

  /** A volume is the pod's own, unless {@code shared} has its name. */
  PlayedPod(String name, JsonNode workload, Path folder, Map<String, Path> shared, Cli cli)
      throws IOException {
    this.name = name;
    this.container = workload.at("/spec/template/spec/containers/0");
    this.folder = Files.createDirectories(folder);
    for (JsonNode mount : container.get("volumeMounts")) {
      String volume = mount.get("name").asString();
      mounts.put(
          mount.get("mountPath").asString(),
          Files.createDirectories(shared.getOrDefault(volume, folder.resolve(volume))));
    }
    for (JsonNode variable : container.get("env")) {
      boolean isPodsName =
          variable.at("/valueFrom/fieldRef/fieldPath").asString("").equals("metadata.name");
      String value = isPodsName ? name : mounted(variable.get("value").asString());
      variables.put(variable.get("name").asString(), value);
      cli = cli.with(variable.get("name").asString(), value);
    }
    this.cli = cli;
  }

  private String mounted(String text) {
    for (Map.Entry<String, Path> mount : mounts.entrySet()) {
      int start = text.indexOf('=') + 1;
      if (text.startsWith(mount.getKey(), start)) {
        return text.substring(0, start)
            + mount.getValue()
            + text.substring(start + mount.getKey().length());
      }
    }
    return text;
  }

  void startAt(String newAddress) throws IOException {
    address = newAddress;
    List<String> arguments = new ArrayList<>();
    for (JsonNode argument : container.get("args")) {
      String text = mounted(argument.asString()).replace("0.0.0.0", address);
      for (Map.Entry<String, String> variable : variables.entrySet()) {
        text = text.replace("$(" + variable.getKey() + ")", variable.getValue());
      }
      arguments.add(text);
    }
    process = cli.start(arguments);
  }

  /** As {@code kubectl exec POD -- permacode} would. */
  Cli.Result exec(Object... arguments) throws Exception {
    return cli.run(arguments);
  }

  String log() throws IOException {
    return Files.readString(process.err());
  }

  int port(String portName) {
    return container
        .get("ports")
        .valueStream()
        .filter(it -> it.get("name").asString().equals(portName))
        .findAny()
        .orElseThrow()
        .get("containerPort")
        .asInt();
  }

  /** A kubelet shows no certificate, checks none, and calls the pod by its address. */
  boolean passes(String probeName) throws Exception {
    if (!process.process().isAlive()) {
      throw new AssertionError(name + " has ended: " + log());
    }
    JsonNode probe = container.get(probeName);
    if (probe.has("tcpSocket")) {
      try (Socket socket = new Socket()) {
        socket.connect(
            new InetSocketAddress(address, port(probe.at("/tcpSocket/port").asString())));
        return true;
      } catch (IOException refused) {
        return false;
      }
    }
    JsonNode get = probe.get("httpGet");
    String url =
        "%s://%s:%d%s"
            .formatted(
                get.get("scheme").asString(),
                address,
                port(get.get("port").asString()),
                get.get("path").asString());
    return Cli.in(folder)
            .launchedBy("curl", "-fsk", "--max-time", probe.get("timeoutSeconds").asInt())
            .run(url)
            .status()
        == 0;
  }

  /** As when the pod is deleted. */
  void terminate() throws Exception {
    process.signal("TERM").await().succeeded();
  }

  /** As when its machine is lost. */
  @Override
  public void close() {
    if (process != null) {
      process.close();
      process.process().onExit().join();
    }
  }
}
