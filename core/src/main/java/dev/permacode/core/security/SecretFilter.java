package dev.permacode.core.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Takes secrets out of what libraries, drivers and servers say, since they quote their input. */
public final class SecretFilter {
  private static final String HIDDEN = "***";

  private static final Pattern SECRET_SETTING =
      Pattern.compile(
          "(?i).*(password|secret|token|credential|key|key-id)|urn:.*"
              + "|header\\.(?!x-iceberg-access-delegation).*");

  /** A user and password before a host, a query, and the token of a header. */
  private static final Pattern SECRET_BY_PLACE =
      Pattern.compile("(?<=://)\\S+(?=@)|(?<=\\S\\?)\\S+=\\S+|(?<=\\b(Bearer|Basic) )\\S{8,}");

  public static final SecretFilter FOR_ADDRESSES = new SecretFilter(Map.of());

  /** The longest first, since one may be part of another. */
  private final List<String> secrets;

  public SecretFilter(Map<String, String> settings) {
    secrets =
        settings.entrySet().stream()
            .filter(setting -> SECRET_SETTING.matcher(setting.getKey()).matches())
            .map(Map.Entry::getValue)
            // The end of "CLIENT:SECRET" and of "Bearer TOKEN" is also sent alone.
            .flatMap(value -> Stream.of(value, value.replaceFirst("^[^: ]*[: ]", "")))
            .flatMap(value -> Stream.of(value, URLEncoder.encode(value, UTF_8)))
            .filter(value -> !value.isBlank())
            .sorted(Comparator.comparingInt(String::length).reversed())
            .toList();
  }

  public String clean(String text) {
    String cleaned = text;
    for (String secret : secrets) {
      cleaned = cleaned.replace(secret, HIDDEN);
    }
    return SECRET_BY_PLACE.matcher(cleaned).replaceAll(HIDDEN);
  }
}
