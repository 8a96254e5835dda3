/**
 * From a name such as {@code iceberg://lake/ads.events} to a table. {@link
 * dev.permacode.iceberg.catalog.CatalogSettings} finds the settings that a user already has for
 * Spark or pyiceberg, and {@link dev.permacode.iceberg.catalog.TableCatalog} opens a REST or JDBC
 * catalog with them. No message from this package holds a secret, and no exception has a cause that
 * could.
 */
package dev.permacode.iceberg.catalog;
