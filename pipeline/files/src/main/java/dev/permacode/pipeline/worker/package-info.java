/**
 * Spreads a command's rows over machines. The command keeps a {@link Team} of workers, and {@link
 * Dispatch} hands them batches of files, again if one fails. On the other side a {@link Worker}
 * keeps a {@link WorkerJob} for each command, and touches only files under its {@link Roots}.
 */
package dev.permacode.pipeline.worker;
