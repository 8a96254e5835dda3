package dev.permacode.pipeline.columns;

import dev.permacode.client.Mark;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.pipeline.dataset.NamedMark;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where some codes, or some groups, are from. They are merged if they are known to be from one
 * history, or if nothing is known of any. They never are if two are known to differ. In between, it
 * takes the user's word.
 */
public final class Origins {
  private final String what;
  private final Map<Mark, String> holders = new LinkedHashMap<>();

  /** The dictionaries' names, by their identities. */
  private final Map<String, String> names = new HashMap<>();

  private final List<Column> possibleCopies = new ArrayList<>();
  private @Nullable String unknown;

  /** For messages, {@code what} is such as "codes". */
  public Origins(String what) {
    this.what = what;
  }

  /** The holder has codes of this origin, or of one that nothing tells. */
  public void add(@Nullable NamedMark origin, String holder) {
    if (origin != null) {
      holders.computeIfAbsent(origin.mark(), _ -> origin.describe(holder));
      names.merge(origin.mark().dictionary(), origin.dictionary(), (a, b) -> a.isEmpty() ? b : a);
    } else if (unknown == null) {
      unknown = holder;
    }
  }

  /** Has the bitmaps that these origins are of held against their marks' dictionary. */
  public void nameTo(SoleDictionary dictionary) {
    holders.entrySet().stream()
        .findFirst()
        .ifPresent(first -> dictionary.add(first.getKey(), "the mark on " + first.getValue()));
  }

  void addPossibleCopy(Column column) {
    possibleCopies.add(column);
  }

  /** Refuses a mark that another program has copied, unless its seal fits. */
  public void requireSeals(boolean assumeSame) {
    if (!assumeSame) {
      possibleCopies.parallelStream()
          .filter(CopiedMarks::isUnsealed)
          .findFirst()
          .ifPresent(CopiedMarks::refuse);
    }
  }

  boolean hasUnknown() {
    return unknown != null;
  }

  /** The origin of them all together, or null if nothing is known of any. */
  public @Nullable NamedMark merge(boolean assumeSame) {
    if (holders.isEmpty()) {
      return null;
    }
    Mark all = Mark.mergeAll(holders, gap -> needWord(assumeSame, gap));
    requireSeals(assumeSame);
    if (unknown != null) {
      needWord(
          assumeSame,
          "The %s of %s have no mark, unlike those of %s, so they may be from another dictionary or history."
              .formatted(what, unknown, holders.values().iterator().next()));
    }
    return new NamedMark(names.getOrDefault(all.dictionary(), ""), all);
  }

  public static void needWord(boolean assumeSame, String whyUnverified) {
    if (!assumeSame) {
      throw PermacodeException.invalid(
          whyUnverified + " If you know that they are the same, use --assume-same.");
    }
  }

  /** For decoding: codes that have lost their mark would be taken for any dictionary's. */
  public void requireMarks(Snapshot snapshot, boolean assumeSame) {
    if (unknown != null) {
      needWord(
          assumeSame,
          "The %s of %s have no mark, so they may be from another dictionary or history than %s."
              .formatted(what, unknown, snapshot));
    }
  }

  /** For decoding, which merges nothing. It passes over codes that nothing tells of. */
  public void checkMixesWith(Snapshot snapshot) {
    Map<Mark, String> all = new LinkedHashMap<>(holders);
    String identity = snapshot.mark().dictionary();
    holders.forEach(
        (mark, holder) -> {
          if (!mark.dictionary().equals(identity)) {
            throw PermacodeException.invalid(
                "%s holds codes from a different dictionary: %s, not those of %s (identity %s)."
                        .formatted(
                            holder,
                            (names.get(mark.dictionary()) + " (identity " + mark.dictionary() + ")")
                                .strip(),
                            snapshot,
                            identity)
                    + " Use the dictionary and cluster that made them.");
          }
        });
    all.put(snapshot.mark(), snapshot.toString());
    Mark.mergeAll(
        all,
        gap -> {
          throw PermacodeException.invalid(gap);
        });
  }
}
