/**
 * What every benchmark needs: a local cluster, the rival engines, and measurements taken from
 * outside the processes. Start at {@link Lab}, and at {@link Meter} for what a figure includes.
 */
package dev.permacode.bench.lab;
