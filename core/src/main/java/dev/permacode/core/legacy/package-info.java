/** Recognises what earlier releases wrote. Nothing here writes. */
package dev.permacode.core.legacy;
