package dev.permacode.faults.cluster;

import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.faults.clients.Recorder;
import dev.permacode.faults.clients.Waits;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Gives a voter up when three voters wait for a log that is no longer at its address. Trials harm
 * one disk at a time, so no other is old then. Five voters get no help, since they must need none.
 */
final class Operator implements AutoCloseable {
  private static final Pattern WAIT =
      Pattern.compile("the log (?:that was at|of) (\\S+) .*'permacode give-up \\1'");

  private final Permacode console;
  private final List<Node> nodes;
  private final Recorder recorder;
  private volatile boolean closed;

  Operator(Permacode console, int seeds, List<Node> nodes, Recorder recorder) {
    this.nodes = nodes;
    this.console = console;
    this.recorder = recorder;
    if (seeds < 5) {
      Thread.ofPlatform().daemon().start(this::watch);
    }
  }

  private void watch() {
    long lastWellMicros = 0;
    while (!closed) {
      try {
        long asked = recorder.now();
        ClusterStatus status = console.status();
        Matcher wait = WAIT.matcher(status.problems().toString());
        if (status.ready() && status.problems().isEmpty()) {
          lastWellMicros = asked;
        } else if (wait.find() && !closed) {
          Address lost = Address.parse(wait.group(1));
          recorder.expect(
              "a lost log needs give-up only if another node has restarted",
              hasAnotherStarted(lost, lastWellMicros),
              status);
          recorder.fault("give-up", lost);
          console.giveUp(lost);
        }
      } catch (PermacodeException nextTime) {
        // The trial's own checks find a cluster that stays stuck.
      }
      Waits.sleep(1000);
    }
  }

  private boolean hasAnotherStarted(Address lost, long sinceMicros) {
    return nodes.stream()
        .anyMatch(node -> !node.address.equals(lost) && node.wasStartedAfter(sinceMicros));
  }

  @Override
  public void close() {
    closed = true;
  }
}
