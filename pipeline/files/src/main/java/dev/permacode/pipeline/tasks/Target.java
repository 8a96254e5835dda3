package dev.permacode.pipeline.tasks;

import dev.permacode.client.Dictionary;
import dev.permacode.pipeline.support.Parallel;
import org.jspecify.annotations.Nullable;

/**
 * A column, and the dictionary for its values.
 *
 * @param dictionary may still be on its way while the files are opened
 * @param column null for a file's only one
 */
public record Target(Parallel.Pending<Dictionary> dictionary, @Nullable String column) {}
