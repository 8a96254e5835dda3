package dev.permacode.flink;

import java.util.stream.Stream;
import org.apache.flink.configuration.Configuration;

final class LoopbackFlink {
  private LoopbackFlink() {}

  /** Flink's own clusters for tests listen on every interface otherwise. */
  static Configuration settings() {
    Configuration settings = new Configuration();
    Stream.of(
            "rest.bind-address",
            "rest.address",
            "jobmanager.bind-host",
            "taskmanager.bind-host",
            "taskmanager.host")
        .forEach(key -> settings.setString(key, "127.0.0.1"));
    return settings;
  }
}
