/**
 * The subcommands and their options. A command checks its options, hands a task to the pipeline or
 * calls the client, and prints the result. It holds no rules about data.
 *
 * <p>{@link Commands} lists them all, and {@link LoadCommand} is the fullest example.
 */
package dev.permacode.cli.commands;
