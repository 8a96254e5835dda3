/**
 * Makes a target table match one snapshot of a source table. A target's files are named for what
 * they were made from, so a run compares two lists of files and needs no history.
 *
 * <p>A target is in one of four states:
 *
 * <ul>
 *   <li><b>absent</b>, until a run creates it with its recipe;
 *   <li><b>published</b>, when {@code main} matches some snapshot of the source;
 *   <li><b>staged</b>, when a branch also holds some of the next files, which readers don't see;
 *   <li><b>disturbed</b>, when another program has changed it or its codes have been lost. The next
 *       run mends that, or refuses and says how to go on.
 * </ul>
 *
 * <p>{@link dev.permacode.iceberg.mirror.Mirror} is the rule, and the place to start. Each command
 * gives it a {@link dev.permacode.iceberg.mirror.View}. journal/iceberg.md has the reasons.
 */
package dev.permacode.iceberg.mirror;
