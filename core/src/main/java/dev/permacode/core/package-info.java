/**
 * What every module shares: {@link PermacodeException}, whose kind tells programs what failed, and
 * the {@link Digests} that tie stored strings to the catalog.
 */
package dev.permacode.core;
