/**
 * Sets of codes in Roaring's containers, and the file formats that other systems read. Start at
 * {@link Bitmap} and {@link BitmapFormat}. {@link Union} merges many at once.
 */
package dev.permacode.formats.bitmap;
