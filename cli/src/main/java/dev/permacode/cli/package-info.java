/**
 * The {@code permacode} command. {@link Main} starts it, and the package {@code commands} has one
 * class for each subcommand.
 */
package dev.permacode.cli;
