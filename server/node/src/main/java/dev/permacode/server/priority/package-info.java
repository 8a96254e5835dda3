/**
 * Runs a node's loads at a lower priority while small reads are coming in. Start at {@link
 * ReadsFirst}.
 */
package dev.permacode.server.priority;
