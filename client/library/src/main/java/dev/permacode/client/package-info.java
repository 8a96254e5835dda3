/**
 * The public Java client. {@link Permacode} connects to a cluster, a {@link Dictionary} begins
 * loads, and a {@link Snapshot} reads one version.
 *
 * <p>A {@link Load} is filled, then committed, and then read for its codes. No code exists before
 * the commit. Only this package is API: those below it may change in any release.
 */
package dev.permacode.client;
