/**
 * A {@link Cluster} of real processes behind a {@link Network} of proxies, and the ways to harm
 * them.
 */
package dev.permacode.faults.cluster;
