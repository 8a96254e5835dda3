/**
 * What each command does with tables. {@link dev.permacode.iceberg.commands.TableRun} has what they
 * share. {@link dev.permacode.iceberg.commands.TableCoding} is loading, encoding and decoding, and
 * the place to start. Each gives the mirror a view, whose units the usual tasks then make.
 */
package dev.permacode.iceberg.commands;
