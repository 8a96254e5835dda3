package dev.permacode.cli.support;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;

/** Where this user's commands and loopback nodes remember things between runs. */
public final class StateFolder {
  private StateFolder() {}

  /** None for a user without a home that can be written to. */
  public static Optional<Path> find(Map<String, String> environment) {
    Path named = Path.of(environment.getOrDefault("XDG_STATE_HOME", ""));
    Path home = Path.of(environment.getOrDefault("HOME", System.getProperty("user.home")));
    Path folder = (named.isAbsolute() ? named : home.resolve(".local/state")).resolve("permacode");
    try {
      return home.isAbsolute() || named.isAbsolute()
          ? Optional.of(Files.createDirectories(folder))
          : Optional.empty();
    } catch (IOException e) {
      return Optional.empty();
    }
  }
}
