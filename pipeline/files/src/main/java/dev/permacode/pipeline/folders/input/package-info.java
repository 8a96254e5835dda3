/**
 * Finds the files that a task's PATHs stand for, and refuses whatever might be incomplete, since a
 * missing file would silently shorten a count. Start at {@link FolderSearch}. {@link Outputs} holds
 * an earlier command's output folder against its manifests. {@link Search} lists one PATH, {@link
 * Glob} expands a quoted pattern, and {@link Tables} and {@link Staging} judge what other programs
 * have written.
 */
package dev.permacode.pipeline.folders.input;
