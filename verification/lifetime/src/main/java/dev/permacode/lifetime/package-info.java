/**
 * Takes a dictionary in use through renames, a drop, a restore and an import, and checks that it
 * keeps its codes and erasures. The simulator and the fault check both run {@link Lifetime}.
 */
package dev.permacode.lifetime;
