/**
 * Applies a dictionary's rule for values to a client's rows, before they are hashed. {@link Intake}
 * does that for a load, and {@link ValueReader} for each cell.
 */
package dev.permacode.client.values;
