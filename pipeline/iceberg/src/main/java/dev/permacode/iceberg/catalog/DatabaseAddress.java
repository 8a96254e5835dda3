package dev.permacode.iceberg.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the address of a SQLite or PostgreSQL database, as JDBC or as pyiceberg writes it. */
final class DatabaseAddress {
  private static final Pattern SQLITE =
      Pattern.compile("(?:jdbc:sqlite:|sqlite(?:\\+\\w+)?:///)(?<path>.+)");
  private static final Pattern POSTGRESQL =
      Pattern.compile(
          "(?:jdbc:)?postgresql(?:\\+\\w+)?://(?:(?<user>[^:/?@]*)(?::(?!\\d+/)(?<password>[^@]*))?@)?"
              + "(?<place>[^?@;=]*)(?:\\?(?<query>.*))?");

  private DatabaseAddress() {}

  /**
   * The settings that stand for the address: {@code uri}, and perhaps some that start with {@code
   * jdbc.}. Passwords leave the address, because PostgreSQL's driver logs one that it can't parse.
   *
   * @param folder where a relative path starts
   */
  static Optional<Map<String, String>> settingsFor(String address, Path folder) {
    Matcher sqlite = SQLITE.matcher(address);
    Matcher postgresql = POSTGRESQL.matcher(address);
    if (sqlite.matches()) {
      String path = sqlite.group("path");
      boolean isPlainPath = !path.startsWith(":") && !path.startsWith("file:");
      return Optional.of(
          Map.of("uri", "jdbc:sqlite:" + (isPlainPath ? folder.resolve(path) : path)));
    }
    return postgresql.matches() ? Optional.of(ofPostgresql(postgresql)) : Optional.empty();
  }

  private static Map<String, String> ofPostgresql(Matcher address) {
    Map<String, String> settings = new HashMap<>();
    settings.put("uri", "jdbc:postgresql://" + address.group("place"));
    for (String part : new String[] {"user", "password"}) {
      if (address.group(part) != null) {
        // Only in a query is a plus sign a space.
        settings.put("jdbc." + part, decode(address.group(part).replace("+", "%2B")));
      }
    }
    for (String pair : Objects.toString(address.group("query"), "").split("&", -1)) {
      String[] sides = pair.split("=", 2);
      if (!pair.isEmpty()) {
        settings.put("jdbc." + sides[0], sides.length == 1 ? "" : decode(sides[1]));
      }
    }
    return settings;
  }

  /** A percent sign that starts no escape stands for itself, as it does for pyiceberg. */
  private static String decode(String text) {
    return URLDecoder.decode(text.replaceAll("%(?!\\p{XDigit}{2})", "%25"), UTF_8);
  }
}
