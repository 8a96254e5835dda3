/**
 * Folders of files as a kind of dataset. {@code input} finds their files, {@code output} changes
 * them, and {@code manifest} has the records that they keep about themselves.
 */
package dev.permacode.pipeline.folders;
