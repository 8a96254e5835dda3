package dev.permacode.pipeline.files;

import dev.permacode.formats.Source;

/** A file to read. Its output takes {@code name}, which is relative to the PATH it was found by. */
public record InputFile(String name, Source source) {}
