/** Threads, memory and JSON for the pipeline's tasks. Nothing here knows of dictionaries. */
package dev.permacode.pipeline.support;
