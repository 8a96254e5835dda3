package dev.permacode.storage.cache;

/** Why a page is cached, and so how much it is worth, least first. */
enum Tier {
  /** It was written, scanned, or read beside another. */
  SPARE,
  /** A lookup has asked for it, or is expected to. */
  ASKED,
  /** The next load will need it, however many reads come first. It is never pushed out. */
  KEPT
}
