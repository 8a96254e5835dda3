package dev.permacode.core.protocol;

/** A request that concerns only the dictionary with this id. */
public interface AboutDictionary {
  long dictionary();
}
