/**
 * The simulated clients and operators. A job runs during the storms, and {@link Workload} starts
 * those. A drill scripts what chance would seldom reach.
 */
package dev.permacode.simulator.workload;
