package dev.permacode.storage.index;

/**
 * Leads from a fingerprint to its page in a run. It is only a hint, since each page says which
 * fingerprints it speaks for.
 */
sealed interface PageGuide permits Outline, SliceGuide {

  /** The first page that may have the fingerprint, or one up to {@link #mostError} from it. */
  int pageOf(long fingerprint);

  int mostError();

  /** Whether it agrees that this is the page's lowest fingerprint. */
  boolean allowsStart(int page, long lowest);
}
