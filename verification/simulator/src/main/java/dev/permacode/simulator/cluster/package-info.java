/**
 * A simulated {@link Cluster}, and what is known of it from outside. {@link Truth} is the catalog
 * as it was logged, and the {@link Ledger} predicts every code.
 */
package dev.permacode.simulator.cluster;
