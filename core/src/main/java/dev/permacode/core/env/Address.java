package dev.permacode.core.env;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.wire.Tag;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Where a node listens. */
public record Address(@Tag(1) String host, @Tag(2) int port) {
  private static final Pattern FORM = Pattern.compile("(?:\\[(.+)]|([^:\\s]+)):([0-9]{1,5})");

  /** Reads {@code HOST:PORT}, with an IPv6 host in brackets. */
  public static Address parse(String text) {
    Matcher parts = FORM.matcher(text.strip());
    int port = parts.matches() ? Integer.parseInt(parts.group(3)) : 0;
    if (port < 1 || port > 65_535) {
      throw PermacodeException.invalid("'" + text + "' is not an address. Write it as HOST:PORT.");
    }
    return new Address(parts.group(1) != null ? parts.group(1) : parts.group(2), port);
  }

  /** Reads addresses separated by commas. */
  public static List<Address> parseList(String text) {
    return Arrays.stream(text.split(",", -1)).map(Address::parse).toList();
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
