package dev.permacode.storage;

import dev.permacode.records.CheckTimes;

/** What the rest of a node may know of a file of strings. */
public sealed interface StoredFile permits PackFile {
  String SUFFIX = ".pack";

  /** Ends the name of any file of a node's until it is durable. */
  String UNFINISHED = ".tmp";

  String name();

  long size();

  int slabCount();

  /** Whether its name now stands for a file of another size, or for none that can be looked at. */
  boolean hasChangedSize();

  boolean hasDamagedSlab();

  /** Which of its slabs have been checked, so that a restart need not read them all again. */
  CheckTimes.Indexed checks();

  /** Takes an earlier process's word, unless the file has been written to since. */
  void recall(CheckTimes.Indexed earlier);
}
