package dev.permacode.faults.cluster;

import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.faults.clients.Recorder;
import dev.permacode.faults.clients.Waits;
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
  private final Recorder recorder;
  private volatile boolean closed;

  Operator(Permacode console, int seeds, Recorder recorder) {
    this.console = console;
    this.recorder = recorder;
    if (seeds < 5) {
      Thread.ofPlatform().daemon().start(this::watch);
    }
  }

  private void watch() {
    while (!closed) {
      try {
        Matcher wait = WAIT.matcher(console.status().problems().toString());
        if (wait.find() && !closed) {
          recorder.fault("give-up", wait.group(1));
          console.giveUp(Address.parse(wait.group(1)));
        }
      } catch (PermacodeException nextTime) {
        // The trial's own checks find a cluster that stays stuck.
      }
      Waits.sleep(1000);
    }
  }

  @Override
  public void close() {
    closed = true;
  }
}
