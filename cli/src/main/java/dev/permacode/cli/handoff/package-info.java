/**
 * Runs a command in a worker on the same machine, whose code is already compiled. A {@link Front}
 * is the small process that the user starts. It passes its arguments and streams to the {@link
 * LocalWorker}, which runs the command only if the {@link Circumstances} of the two processes are
 * alike.
 */
package dev.permacode.cli.handoff;
