package dev.permacode.storage.cache;

/** How much a cached page is worth, least first. A page only ever rises. */
enum Tier {
  /** No lookup has asked for it: it was just written, scanned, or read beside another. */
  SPARE,
  STRINGS,
  /** Every search needs the index, but only a returning string needs its own page. */
  INDEX
}
