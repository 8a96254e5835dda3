/**
 * A dictionary's {@link Rule} for values: its kind, its nulls and its limits. With a kind, the
 * {@link Canonizer} gives every spelling of an id the same bytes. Without one, a dictionary records
 * its {@link Spellings}, and a {@link Ruling} refuses a load that brings a second spelling of the
 * same ids.
 */
package dev.permacode.core.values;
