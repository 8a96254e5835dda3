package dev.permacode.formats;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;

/** Some of a dictionary's values, each with its code. Neither has nulls. */
public record Entries(Strings values, Codes codes) {}
