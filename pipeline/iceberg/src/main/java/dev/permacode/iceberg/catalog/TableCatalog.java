package dev.permacode.iceberg.catalog;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.security.SecretFilter;
import dev.permacode.iceberg.io.LocationFileIO;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.SessionCatalog.SessionContext;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.exceptions.NoSuchWarehouseException;
import org.apache.iceberg.exceptions.NotAuthorizedException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.rest.RESTClient;
import org.apache.iceberg.rest.RESTSessionCatalog;

/** An open catalog. It fails only with a {@link PermacodeException} that holds no secret. */
public final class TableCatalog implements Closeable {
  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(60);

  private final String name;
  private final SecretFilter secrets;
  private final Catalog catalog;

  /** Takes over one that is open. */
  public TableCatalog(CatalogSettings settings, Catalog catalog) {
    name = settings.name();
    secrets = new SecretFilter(settings.values());
    this.catalog = catalog;
  }

  /**
   * The tables' files go through {@link LocationFileIO}, whatever {@code io-impl} says. That is not
   * done by setting the key, since a REST catalog may override it.
   */
  public static TableCatalog open(CatalogSettings settings) {
    return open(settings, LONGEST_SILENCE);
  }

  static TableCatalog open(CatalogSettings settings, Duration longestSilence) {
    Catalog catalog =
        switch (settings.kind()) {
          case JDBC -> new JdbcCatalog(LocationFileIO::new, null, true);
          case REST ->
              new RESTCatalog() {
                @Override
                protected RESTSessionCatalog newSessionCatalog(
                    Function<Map<String, String>, RESTClient> clients) {
                  return new RESTSessionCatalog(clients, TableCatalog::filesOfATable);
                }
              };
        };
    TableCatalog opened = new TableCatalog(settings, catalog);
    return opened.ask(
        "be opened",
        () -> {
          catalog.initialize(settings.name(), withTimeLimits(settings.values(), longestSilence));
          return opened;
        });
  }

  /** Without them a connection that has gone silent, as after a failover, is waited on for ever. */
  private static Map<String, String> withTimeLimits(Map<String, String> given, Duration limit) {
    Map<String, String> settings = new HashMap<>(given);
    String uri = given.getOrDefault("uri", "");
    if (uri.startsWith("jdbc:postgresql:")) {
      settings.putIfAbsent("jdbc.socketTimeout", Long.toString(limit.toSeconds()));
    } else if (uri.startsWith("http")) {
      for (String wait : List.of("connection", "socket")) {
        settings.putIfAbsent(
            "rest.client." + wait + "-timeout-ms", Long.toString(limit.toMillis()));
      }
    }
    return settings;
  }

  private static FileIO filesOfATable(SessionContext session, Map<String, String> settings) {
    return new LocationFileIO(settings);
  }

  /** Asks the catalog afresh, which also renews any keys that it vends. */
  public Optional<PinnedTable> find(TableName table) {
    return ask(
        "load " + table,
        () -> {
          // The REST client would reuse its copy of an unchanged table, with the old keys.
          catalog.invalidateTable(table.identifier());
          try {
            if (catalog.loadTable(table.identifier()) instanceof BaseTable found) {
              return Optional.of(PinnedTable.of(table, found.operations()));
            }
            throw PermacodeException.invalid(
                table + " lists a table's metadata. Name the table itself.");
          } catch (NoSuchTableException | NoSuchNamespaceException absent) {
            return Optional.empty();
          }
        });
  }

  public PinnedTable load(TableName table) {
    return find(table)
        .orElseThrow(
            () ->
                new PermacodeException(
                    PermacodeException.Kind.NOT_FOUND, "There is no table " + table + "."));
  }

  /**
   * The catalog numbers the schema's fields afresh.
   *
   * @return empty if the name is taken
   */
  public Optional<PinnedTable> create(
      TableName table, Schema schema, Map<String, String> properties) {
    return ask(
        "create " + table,
        () -> {
          try {
            var builder = catalog.buildTable(table.identifier(), schema).withProperties(properties);
            return Optional.of(PinnedTable.of(table, ((BaseTable) builder.create()).operations()));
          } catch (AlreadyExistsException taken) {
            return Optional.empty();
          }
        });
  }

  private <T> T ask(String what, Supplier<T> request) {
    try {
      return request.get();
    } catch (RuntimeException e) {
      throw explain(what, e);
    }
  }

  /**
   * A failure of the library, a driver or a server, for a user. The original is not its cause,
   * since a stack trace would show what the message leaves out.
   *
   * @param what follows "The catalog could not"
   */
  public PermacodeException explain(String what, RuntimeException failure) {
    if (failure instanceof PermacodeException own) {
      return own;
    }
    PermacodeException.Kind kind =
        switch (failure) {
          case NotAuthorizedException _, ForbiddenException _ -> PermacodeException.Kind.DENIED;
          case NoSuchNamespaceException _, NoSuchWarehouseException _ ->
              PermacodeException.Kind.NOT_FOUND;
          case BadRequestException _, IllegalArgumentException _, UnsupportedOperationException _ ->
              PermacodeException.Kind.INVALID;
          // SQL's class 28 is a refused user or password.
          case RuntimeException _
              when failure.getCause() instanceof SQLException sql
                  && String.valueOf(sql.getSQLState()).startsWith("28") ->
              PermacodeException.Kind.DENIED;
          default -> PermacodeException.Kind.UNAVAILABLE;
        };
    PermacodeException explained =
        new PermacodeException(
            kind, "The catalog %s could not %s: %s.".formatted(name, what, wordsOf(failure)));
    explained.setStackTrace(failure.getStackTrace());
    return explained;
  }

  /** What a failure says, without secrets or a full stop. */
  public String wordsOf(RuntimeException failure) {
    String words = Objects.toString(failure.getMessage(), failure.toString());
    for (Throwable cause = failure.getCause(); cause != null; cause = cause.getCause()) {
      // Not any cause: a parser's would quote the answer, with the keys that it vends.
      if (cause instanceof SQLException
          || cause instanceof SocketException
          || cause instanceof InterruptedIOException
          || cause instanceof UnknownHostException
          || cause instanceof SSLException) {
        words += " (" + cause.getMessage() + ")";
        break;
      }
    }
    return secrets.clean(words).replaceAll("\\s+", " ").replaceFirst("[. ]+$", "");
  }

  @Override
  public void close() throws IOException {
    if (catalog instanceof Closeable open) {
      open.close();
    }
  }
}
