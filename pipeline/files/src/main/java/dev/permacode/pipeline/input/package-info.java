/**
 * Finds the files that a task's PATHs stand for, and refuses whatever might be incomplete, since a
 * missing file would silently shorten a count. Start at {@link Inputs}. {@link Outputs} holds an
 * earlier command's output folder against its manifests.
 */
package dev.permacode.pipeline.input;
