package dev.permacode.iceberg.catalog;

import dev.permacode.pipeline.dataset.TableStores;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The catalogs that one command or worker knows of. Each is opened when it is first needed. */
public final class Catalogs implements TableStores, Closeable {
  private final @Nullable Path file;
  private final Map<String, String> environment;
  private final Path folder;
  private final Map<String, TableCatalog> opened = new HashMap<>();

  /** See {@link CatalogSettings#find}. */
  public Catalogs(@Nullable Path file, Map<String, String> environment, Path folder) {
    this.file = file;
    this.environment = environment;
    this.folder = folder;
  }

  public synchronized TableCatalog of(TableName table) {
    return opened.computeIfAbsent(
        table.catalog(),
        name -> TableCatalog.open(CatalogSettings.find(name, file, environment, folder)));
  }

  public PinnedTable load(TableName table) {
    return of(table).load(table);
  }

  /** A worker stays for months, so it keeps no catalog, and reads its settings for each job. */
  @Override
  public Store open(String table) {
    try (Catalogs fresh = new Catalogs(file, environment, folder)) {
      PinnedTable found = fresh.load(TableName.parse(table));
      return new Store(
          found.locate(found.metadata().location().replaceFirst("/+$", "")), found::locate);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    for (TableCatalog catalog : opened.values()) {
      catalog.close();
    }
    opened.clear();
  }
}
