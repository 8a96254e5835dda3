/**
 * One {@link Task} for each command that moves rows. {@link Pipeline} runs them, and {@link
 * LoadTask} is the hourly job. A task leaves its rows to a {@link Coder}, which moves them in this
 * process or on workers.
 */
package dev.permacode.pipeline.tasks;
