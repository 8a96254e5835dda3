/**
 * Writes a command's files into a folder that other runs may be writing to. A revision of a folder
 * is only added to, a higher one replaces it, and a lower one is refused. {@link FolderChange} is
 * that rule.
 *
 * <p>A run leaves a note, writes drafts, appends to the folder's log ({@link LogWriter}), and only
 * then gives the files their names. Start at {@link FolderOutlet}.
 */
package dev.permacode.pipeline.folders.output;
