package dev.permacode.iceberg.mirror;

import java.util.List;
import java.util.function.BiConsumer;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;

/**
 * A catalog as one run sees it, so that the rule itself needs no hooks.
 *
 * @param pause is called before each request
 * @param commits is given each commit's metadata, and the way to send it
 */
record HookedCatalog(Catalog real, Runnable pause, BiConsumer<TableMetadata, Runnable> commits)
    implements Catalog {

  @Override
  public Table loadTable(TableIdentifier name) {
    pause.run();
    return hooked(real.loadTable(name));
  }

  @Override
  public TableBuilder buildTable(TableIdentifier name, Schema schema) {
    pause.run();
    return real.buildTable(name, schema);
  }

  private Table hooked(Table table) {
    TableOperations operations = ((BaseTable) table).operations();
    TableOperations hooked =
        new TableOperations() {
          @Override
          public TableMetadata current() {
            return operations.current();
          }

          @Override
          public TableMetadata refresh() {
            pause.run();
            return operations.refresh();
          }

          @Override
          public void commit(TableMetadata base, TableMetadata next) {
            pause.run();
            commits.accept(next, () -> operations.commit(base, next));
          }

          @Override
          public FileIO io() {
            return operations.io();
          }

          @Override
          public String metadataFileLocation(String fileName) {
            return operations.metadataFileLocation(fileName);
          }

          @Override
          public LocationProvider locationProvider() {
            return operations.locationProvider();
          }
        };
    return new BaseTable(hooked, table.name());
  }

  @Override
  public List<TableIdentifier> listTables(Namespace namespace) {
    return real.listTables(namespace);
  }

  @Override
  public boolean dropTable(TableIdentifier name, boolean purge) {
    return real.dropTable(name, purge);
  }

  @Override
  public void renameTable(TableIdentifier from, TableIdentifier to) {
    real.renameTable(from, to);
  }
}
