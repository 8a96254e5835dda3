/**
 * The records that an output folder keeps about itself. A {@link Note} says that a run has begun, a
 * {@link LogEntry} is one change to the folder, and a {@link Manifest} lists what one part of a job
 * wrote. {@link OutputFolder} reads and writes them all.
 */
package dev.permacode.pipeline.folders.manifest;
