/**
 * Backups of one dictionary to a folder or bucket. A {@link BackupRun} adds the versions that a
 * {@link BackupFolder} lacks, and a {@link RestoreRun} gives them to a cluster. Both check the
 * strings against the versions' digests, and a {@link Carrier} moves them.
 *
 * <p>A backup is two lists, its version records and its <em>parts</em>, which are the files of
 * strings. Its manifests hold the lists, or name pages of them ({@link BackupIndex}). No file ever
 * changes. A run writes its files and then its manifest, which is the commit. Usually that only
 * adds to the lists. After an erasure it has them whole ({@link Inheritance}), and what it no
 * longer names is deleted.
 *
 * <p>No list is ever in memory whole. Start reading at {@link BackupRun}.
 */
package dev.permacode.backup;
