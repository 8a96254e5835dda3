/**
 * Files and folders behind one interface, {@link Location}, so that no other code knows whether
 * bytes are on a local disk or in S3. {@link Locations} turns a user's path into one.
 */
package dev.permacode.store;
