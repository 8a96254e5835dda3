package dev.permacode.storage;

import java.util.List;

/**
 * The table of contents of a slab.
 *
 * @param blockOrdinals the first ordinal in each block of strings
 * @param spans the codes of a merged slab, one span for each segment; a staged slab has none
 */
record Contents(
    int[] blockOrdinals,
    long[] blockOffsets,
    int[] blockLengths,
    List<IndexBlock> index,
    Spans spans) {}
