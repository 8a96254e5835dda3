package dev.permacode.client;

import dev.permacode.core.strings.Codes;

/** A committed load of one batch, with the code of each of its rows. */
public record Loaded(LoadResult result, Codes codes) {}
