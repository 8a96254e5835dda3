package dev.permacode.iceberg.catalog;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.security.SecretFilter;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.TableIdentifier;

/**
 * A table as users name it: {@code iceberg://CATALOG/NAMESPACE.TABLE}. Namespaces may nest. As in
 * Spark's SQL, a name with a dot or a space in it goes between backquotes.
 */
public record TableName(String catalog, TableIdentifier identifier) {
  private static final String PLAIN = "[^./`?#@:\\s]+";
  private static final Pattern PART = Pattern.compile(PLAIN + "|`[^`]+`");
  private static final Pattern WHOLE =
      Pattern.compile("(?i)iceberg://(%s)/((?:%2$s)(?:\\.(?:%2$s))+)/?".formatted(PLAIN, PART));

  public static TableName parse(String text) {
    Matcher whole = WHOLE.matcher(text);
    if (!whole.matches()) {
      throw PermacodeException.invalid(
          ("%s is not a table's name. Write iceberg://CATALOG/NAMESPACE.TABLE, such as"
                  + " iceberg://lake/ads.events, where CATALOG is a name in the catalogs' settings.")
              .formatted(SecretFilter.FOR_ADDRESSES.clean(text)));
    }
    String[] parts =
        PART.matcher(whole.group(2))
            .results()
            .map(part -> part.group().replace("`", ""))
            .toArray(String[]::new);
    return new TableName(whole.group(1), TableIdentifier.of(parts));
  }

  @Override
  public String toString() {
    return Stream.concat(Stream.of(identifier.namespace().levels()), Stream.of(identifier.name()))
        .map(part -> part.matches(PLAIN) ? part : "`" + part + "`")
        .collect(Collectors.joining(".", "iceberg://" + catalog + "/", ""));
  }
}
