package dev.permacode.pipeline.columns;

import dev.permacode.client.Mark;
import dev.permacode.core.DictionaryTag;
import dev.permacode.core.PermacodeException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The one dictionary that some bitmaps' {@linkplain DictionaryTag tags} and marks name. It refuses
 * a second, whatever the user assumes. Any number of threads may use it.
 */
public final class SoleDictionary {
  private record Named(long dictionary, String holder) {}

  private final AtomicReference<@Nullable Named> first = new AtomicReference<>();

  /** Add it before the bitmaps. The holder says whose mark it is, for the message. */
  public void add(Mark mark, String holder) {
    add(DictionaryTag.of(mark.dictionary()), holder, /* isMark= */ true);
  }

  /** The holder is what has the bitmap. */
  public void add(long dictionary, String holder) {
    add(dictionary, holder, /* isMark= */ false);
  }

  private void add(long dictionary, String holder, boolean isMark) {
    Named known = first.get();
    if (known == null && dictionary != DictionaryTag.NONE) {
      known =
          first.compareAndExchange(
              null, new Named(dictionary, isMark ? holder : "one in " + holder));
    }
    if (known != null && DictionaryTag.differ(known.dictionary, dictionary)) {
      throw PermacodeException.invalid(
          ("A bitmap in %s and %s are from different dictionaries (%016x and %016x)."
                  + " Keep each dictionary's bitmaps apart.")
              .formatted(holder, known.holder, dictionary, known.dictionary));
    }
  }

  /** It is {@link DictionaryTag#NONE} if nothing has named one. */
  public long tag() {
    Named known = first.get();
    return known == null ? DictionaryTag.NONE : known.dictionary;
  }
}
