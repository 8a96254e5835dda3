package dev.permacode.core.protocol;

import dev.permacode.core.wire.Tag;

/**
 * What is remembered outside the catalog of a dictionary's rule, so that a restore can't lose an
 * alter unnoticed.
 *
 * @param number rises with every alter, and passes that of any rule which was given up
 * @param options those of {@code alter} that give the rule. Rules that are set alike have the same.
 * @param erasedMillis when format 5 last erased its values, or 0. Later erasures have lists
 *     instead.
 */
public record AlteredRule(
    @Tag(1) long dictionary,
    @Tag(2) long number,
    @Tag(3) String options,
    @Tag(Tag.SKIPPABLE) long erasedMillis) {}
