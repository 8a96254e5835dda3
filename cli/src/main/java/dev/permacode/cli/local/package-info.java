/**
 * The cluster of {@code permacode cluster start}: nodes and a worker as processes on loopback, with
 * all their files in one folder. Start at {@link LocalCluster}.
 */
package dev.permacode.cli.local;
