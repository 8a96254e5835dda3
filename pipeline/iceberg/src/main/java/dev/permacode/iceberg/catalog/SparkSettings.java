package dev.permacode.iceberg.catalog;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.FileErrors;
import dev.permacode.core.PermacodeException;
import java.io.IOException;
import java.io.StringReader;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads catalogs from a properties file with Spark's keys, such as spark-defaults.conf itself. */
final class SparkSettings {
  static final String PREFIX = "spark.sql.catalog.";

  private static final Pattern KEY = Pattern.compile(Pattern.quote(PREFIX) + "([^.]+)\\.(.+)");

  /** Spark reaches s3a:// paths by Hadoop's settings, which stand for these of Iceberg's. */
  private static final Map<String, String> HADOOP_NAMES =
      Map.of(
          "spark.hadoop.fs.s3a.endpoint", "s3.endpoint",
          "spark.hadoop.fs.s3a.endpoint.region", "client.region",
          "spark.hadoop.fs.s3a.access.key", "s3.access-key-id",
          "spark.hadoop.fs.s3a.secret.key", "s3.secret-access-key",
          "spark.hadoop.fs.s3a.session.token", "s3.session-token");

  private SparkSettings() {}

  /** Each catalog's settings, by its name. */
  static Map<String, Map<String, String>> read(Path file) {
    Properties lines = load(file);
    Map<String, Map<String, String>> catalogs = new TreeMap<>();
    Map<String, String> hadoop = new HashMap<>();
    for (String key : lines.stringPropertyNames()) {
      String value = lines.getProperty(key, "").strip();
      Matcher parts = KEY.matcher(key);
      if (parts.matches()) {
        catalogs.computeIfAbsent(parts.group(1), _ -> new HashMap<>()).put(parts.group(2), value);
      } else if (HADOOP_NAMES.containsKey(key)) {
        hadoop.put(HADOOP_NAMES.get(key), value);
      }
    }
    // Hadoop takes an endpoint that is only a host.
    hadoop.computeIfPresent(
        "s3.endpoint", (_, host) -> host.matches("[\\w.-]+(:\\d+)?") ? "https://" + host : host);
    for (Map<String, String> settings : catalogs.values()) {
      if (settings.keySet().stream().noneMatch(key -> key.startsWith("s3."))) {
        hadoop.forEach(settings::putIfAbsent);
      }
    }
    return catalogs;
  }

  private static Properties load(Path file) {
    Properties lines = new Properties();
    try {
      lines.load(new StringReader(textOf(Files.readAllBytes(file))));
      return lines;
    } catch (CharacterCodingException e) {
      throw PermacodeException.invalid("%s is not in UTF-8. Save it so.".formatted(file));
    } catch (IOException e) {
      throw PermacodeException.invalid(
          "The catalogs' settings in %s can't be read (%s).".formatted(file, FileErrors.reason(e)));
    } catch (IllegalArgumentException e) {
      throw PermacodeException.invalid(
          "%s has a backslash before a u. Write each backslash twice.".formatted(file));
    }
  }

  private static String textOf(byte[] bytes) throws CharacterCodingException {
    // No text in UTF-8 starts with either byte of UTF-16's byte order mark.
    boolean wide = bytes.length > 0 && Byte.toUnsignedInt(bytes[0]) >= 0xFE;
    String text = (wide ? UTF_16 : UTF_8).newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    return text.replaceFirst("^\uFEFF", "");
  }
}
