/**
 * How an Iceberg table of Permacode's says whose codes it holds: a mark in its properties, and a
 * stamp in the name of each file. The command writes them, and Spark reads them too. This is for
 * Permacode's own modules, and may change in any release.
 */
package dev.permacode.client.tables;
