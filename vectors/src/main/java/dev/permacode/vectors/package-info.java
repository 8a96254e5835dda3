/**
 * Hashing, packing and Snappy on the processor's vector units, with the same results as the plain
 * code. They are slow until compiled, so {@link Vectors} warms them on made-up input before a
 * process changes to them.
 */
package dev.permacode.vectors;
