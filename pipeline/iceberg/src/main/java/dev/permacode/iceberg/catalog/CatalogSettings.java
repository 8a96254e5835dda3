package dev.permacode.iceberg.catalog;

import dev.permacode.core.PermacodeException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One catalog's settings, under Iceberg's own keys. They hold secrets, so only the catalog's name
 * is ever shown. Two are equal if they lead to the same catalog with the same rights.
 */
public final class CatalogSettings {
  /** Names the properties file, if the caller names none. */
  public static final String FILE_VARIABLE = "PERMACODE_CATALOGS";

  enum Kind {
    REST,
    JDBC
  }

  private static final Pattern PYICEBERG_VARIABLE =
      Pattern.compile("pyiceberg_catalog__(.+?)__(.+)");

  /** Iceberg's way to take a value from the environment, and Spark's. */
  private static final Pattern REFERENCE = Pattern.compile("^env:(\\w+)$|\\$\\{env:(\\w+)}");

  private static final String DELEGATION = "header.X-Iceberg-Access-Delegation";

  private final String name;
  private final Kind kind;
  private final Map<String, String> values;

  private CatalogSettings(String name, Kind kind, Map<String, String> values) {
    this.name = name;
    this.kind = kind;
    this.values = Map.copyOf(values);
  }

  /**
   * Looks in a properties file with Spark's keys, and in pyiceberg's variables. The file comes
   * first. The variables add to it only if they name no address, since their secrets would be meant
   * for that one.
   *
   * @param file null for the one that {@link #FILE_VARIABLE} names, if any
   * @param environment the caller's, which need not be this process's
   * @param folder where the caller's relative paths start
   */
  public static CatalogSettings find(
      String name, @Nullable Path file, Map<String, String> environment, Path folder) {
    String path = file == null ? environment.getOrDefault(FILE_VARIABLE, "") : file.toString();
    Map<String, Map<String, String>> inFile =
        path.isEmpty() ? Map.of() : SparkSettings.read(folder.resolve(path));
    Map<String, Map<String, String>> inVariables = pyicebergCatalogs(environment);

    Map<String, String> values = new HashMap<>(inFile.getOrDefault(name, Map.of()));
    values.replaceAll((key, value) -> resolve(name, key, value, environment));
    Map<String, String> variables = inVariables.getOrDefault(asPyicebergReads(name), Map.of());
    if (!values.containsKey("uri") || !variables.containsKey("uri")) {
      variables.forEach(values::putIfAbsent);
    }
    if (values.isEmpty()) {
      Set<String> known = new TreeSet<>(inFile.keySet());
      known.addAll(inVariables.keySet());
      throw PermacodeException.invalid(
          "No catalog is called %s%s. %s"
              .formatted(
                  name,
                  known.isEmpty() ? "" : " (the settings have " + String.join(", ", known) + ")",
                  howToSet(name, "uri")));
    }
    return of(name, values, folder);
  }

  /** From Iceberg's own keys, with no prefix. */
  public static CatalogSettings of(String name, Map<String, String> given, Path folder) {
    Map<String, String> values = new HashMap<>(given);
    values.values().removeIf(String::isEmpty);
    Kind kind = kindOf(name, values);
    String uri = require(name, values, "uri");
    if (kind == Kind.JDBC) {
      values.putAll(
          DatabaseAddress.settingsFor(uri, folder.toAbsolutePath())
              .orElseThrow(
                  () -> badAddress(name, "jdbc:sqlite:FILE or jdbc:postgresql://HOST/DATABASE")));
      // A table's metadata keeps its path, which must mean the same in every folder.
      String warehouse = require(name, values, "warehouse");
      if (!warehouse.contains(":/")) {
        values.put("warehouse", folder.toAbsolutePath().resolve(warehouse).normalize().toString());
      }
    } else if (!uri.matches("https?://[^@\\s]+")) {
      throw badAddress(name, "https://HOST/PATH, with any password in the setting credential");
    } else if (values.keySet().stream().noneMatch(DELEGATION::equalsIgnoreCase)) {
      // Iceberg's Java client, unlike pyiceberg, doesn't ask for keys unless it is told to.
      values.put(DELEGATION, "vended-credentials");
    }
    return new CatalogSettings(name, kind, values);
  }

  private static Kind kindOf(String name, Map<String, String> values) {
    String type = values.getOrDefault("type", values.get("catalog-impl"));
    if (type == null) {
      type = require(name, values, "uri").startsWith("http") ? "rest" : "jdbc";
    }
    return switch (type.toLowerCase(Locale.ROOT)) {
      case "rest", "org.apache.iceberg.rest.restcatalog" -> Kind.REST;
      case "jdbc", "sql", "org.apache.iceberg.jdbc.jdbccatalog" -> Kind.JDBC;
      default ->
          throw PermacodeException.invalid(
              "The catalog %s is of the type %s. Only rest and jdbc are supported."
                  .formatted(name, type));
    };
  }

  private static Map<String, Map<String, String>> pyicebergCatalogs(
      Map<String, String> environment) {
    Map<String, Map<String, String>> catalogs = new TreeMap<>();
    environment.forEach(
        (variable, value) -> {
          Matcher parts = PYICEBERG_VARIABLE.matcher(variable.toLowerCase(Locale.ROOT));
          if (parts.matches()) {
            catalogs
                .computeIfAbsent(asPyicebergReads(parts.group(1)), _ -> new HashMap<>())
                .put(asPyicebergReads(parts.group(2)), value);
          }
        });
    return catalogs;
  }

  private static String asPyicebergReads(String part) {
    return part.toLowerCase(Locale.ROOT).replace("__", ".").replace('_', '-');
  }

  private static String resolve(
      String name, String key, String value, Map<String, String> environment) {
    return REFERENCE
        .matcher(value)
        .replaceAll(
            reference -> {
              String variable = reference.group(reference.group(1) == null ? 2 : 1);
              String found = environment.get(variable);
              if (found == null) {
                throw PermacodeException.invalid(
                    "The setting %s of the catalog %s is to come from %s, which is not set."
                        .formatted(key, name, variable));
              }
              return Matcher.quoteReplacement(found);
            });
  }

  private static String require(String name, Map<String, String> values, String key) {
    String value = values.get(key);
    if (value == null) {
      throw PermacodeException.invalid(
          "The catalog %s has no %s. %s".formatted(name, key, howToSet(name, key)));
    }
    return value;
  }

  private static String howToSet(String name, String key) {
    String variable = "pyiceberg_catalog__" + name.replace('-', '_') + "__" + key;
    return "Set %s%s.%s in the file that --catalogs or %s names, or set %s."
        .formatted(
            SparkSettings.PREFIX, name, key, FILE_VARIABLE, variable.toUpperCase(Locale.ROOT));
  }

  /** It doesn't quote the address, whose password can't be found if its form is unknown. */
  private static PermacodeException badAddress(String name, String form) {
    return PermacodeException.invalid(
        "The uri of the catalog %s can't be used. Write %s.".formatted(name, form));
  }

  public String name() {
    return name;
  }

  Kind kind() {
    return kind;
  }

  Map<String, String> values() {
    return values;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof CatalogSettings that
        && name.equals(that.name)
        && values.equals(that.values);
  }

  @Override
  public int hashCode() {
    return 31 * name.hashCode() + values.hashCode();
  }

  @Override
  public String toString() {
    return name;
  }
}
