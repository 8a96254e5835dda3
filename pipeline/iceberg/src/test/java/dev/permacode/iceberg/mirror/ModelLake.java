package dev.permacode.iceberg.mirror;

import dev.permacode.iceberg.RestCatalogServer;
import dev.permacode.iceberg.catalog.CatalogSettings;
import dev.permacode.iceberg.catalog.PinnedTable;
import dev.permacode.iceberg.catalog.TableCatalog;
import dev.permacode.iceberg.catalog.TableName;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.rest.RESTClient;
import org.apache.iceberg.rest.RESTSessionCatalog;

/** A real catalog, JDBC or REST, whose files are in memory, and a dictionary beside it. */
final class ModelLake implements AutoCloseable {
  static final TableName EVENTS = TableName.parse("iceberg://lake/ads.events");

  private static final CatalogSettings SETTINGS =
      CatalogSettings.of(
          "lake", Map.of("uri", "jdbc:sqlite::memory:", "warehouse", "mem://lake"), Path.of(""));

  final MemoryFiles files = new MemoryFiles();
  final ModelTables tables = new ModelTables(files);
  final ModelDictionary dictionary;
  final Catalog catalog;

  /** Null with JDBC. */
  final RestCatalogServer server;

  private final JdbcCatalog database = new JdbcCatalog(_ -> files, null, true);

  ModelLake(boolean overRest, Random random) throws Exception {
    dictionary = new ModelDictionary(random);
    // Each connection to a database in memory would have a database of its own.
    database.initialize(
        "lake", Map.of("uri", "jdbc:sqlite::memory:", "warehouse", "mem://lake", "clients", "1"));
    database.createNamespace(Namespace.of("ads"));
    server = overRest ? new RestCatalogServer(database) : null;
    catalog = overRest ? restClient() : database;
  }

  private Catalog restClient() {
    Catalog client =
        new RESTCatalog() {
          @Override
          protected RESTSessionCatalog newSessionCatalog(
              Function<Map<String, String>, RESTClient> clients) {
            return new RESTSessionCatalog(clients, (_, _) -> files);
          }
        };
    client.initialize(
        "lake", Map.of("uri", server.uri(), "rest-metrics-reporting-enabled", "false"));
    return client;
  }

  static TableCatalog over(Catalog catalog) {
    return new TableCatalog(SETTINGS, catalog);
  }

  PinnedTable pin(TableName name) {
    return over(catalog).load(name);
  }

  Table table(TableName name) {
    return catalog.loadTable(name.identifier());
  }

  boolean has(TableName name) {
    return catalog.tableExists(name.identifier());
  }

  @Override
  public void close() throws Exception {
    try (database;
        server) {
      if (catalog instanceof RESTCatalog client) {
        client.close();
      }
    }
  }
}
