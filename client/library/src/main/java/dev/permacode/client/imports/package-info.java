/**
 * Checks an import's pairs of value and code before anything is sent. Two external sorts, {@link
 * ByValue} and {@link ByCode}, find the values with two codes and the codes with two values. {@link
 * Sorted} is their result.
 */
package dev.permacode.client.imports;
