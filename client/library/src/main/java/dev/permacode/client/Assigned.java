package dev.permacode.client;

import dev.permacode.core.strings.Codes;

/**
 * The answer to one {@linkplain Dictionary#getOrAssign get-or-assign} call.
 *
 * @param codes one for each row, but for those that are null or invalid
 * @param invalid how many rows are not of the dictionary's kind
 * @param mark that of a version which has all of the codes, to keep with them
 */
public record Assigned(Codes codes, long invalid, Mark mark) {}
