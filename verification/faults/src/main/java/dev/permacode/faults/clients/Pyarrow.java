package dev.permacode.faults.clients;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Flight calls as users make them: from Python processes, of which each makes one at a time. */
final class Pyarrow implements AutoCloseable {
  private static final String PYTHON = Objects.toString(System.getenv("PERMACODE_PYTHON"), "");

  private final ProcessBuilder command;
  private final Queue<Process> idle = new ConcurrentLinkedQueue<>();

  Pyarrow(Address gateway, Optional<Path> credential) {
    String url = (credential.isPresent() ? "grpc+tls://" : "grpc://") + gateway;
    command = new ProcessBuilder(PYTHON, System.getProperty("faults.flightHelper"), url);
    credential.ifPresent(file -> command.command().add(file.toString()));
    // Otherwise every failed call is logged as well.
    command.environment().putAll(Map.of("GRPC_VERBOSITY", "NONE", "GLOG_minloglevel", "2"));
    command.redirectError(Redirect.INHERIT);
  }

  static boolean isInstalled() {
    return !PYTHON.isEmpty();
  }

  JsonNode call(ObjectNode request) {
    try {
      Process waiting = idle.poll();
      Process helper = waiting != null ? waiting : command.start();
      helper.outputWriter(StandardCharsets.UTF_8).append(request + "\n").flush();
      JsonNode answer = JsonMapper.shared().readTree(helper.inputReader().readLine());
      idle.add(helper);
      if (answer.has("error")) {
        throw new PermacodeException(
            Kind.valueOf(answer.get("error").stringValue()), answer.get("message").stringValue());
      }
      return answer;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    idle.forEach(Process::destroy);
  }
}
