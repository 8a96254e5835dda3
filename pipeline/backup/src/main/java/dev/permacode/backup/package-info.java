/**
 * Backups of one dictionary to a folder or bucket. A {@link BackupRun} adds the versions that a
 * {@link BackupFolder} lacks, and a {@link RestoreRun} gives them to a cluster. Both check the
 * strings against the versions' digests.
 */
package dev.permacode.backup;
