package dev.permacode.client.values;

import dev.permacode.client.read.Lookups;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Cells;
import dev.permacode.core.values.LockedIds;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.Uuids;
import dev.permacode.core.values.ValueKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The few ids that a version holds in a spelling of their own. */
final class Strays {
  private final Lookups lookups;
  private final Lineage version;
  private final Map<String, String> byId = new HashMap<>();

  /** In place of those, if they can't be decoded. */
  private @Nullable LockedIds locked;

  private boolean mayBeRaw;

  Strays(Rule rule, Lookups lookups, Lineage version) {
    this.lookups = lookups;
    this.version = version;
    try {
      if (!decode(rule)) {
        if (rule.lockedStrays().isEmpty()) {
          throw PermacodeException.invalid(
              "An id that the dictionary holds in a spelling of its own was erased in another of its copies, and so could get a second code. Alter it with --as bytes --exact, and keep to the spellings that are held.");
        }
        useLocks(rule);
      }
    } catch (PermacodeException failure) {
      failure.rethrowUnless(PermacodeException.Kind.DENIED);
      if (rule.lockedStrays().isEmpty()) {
        throw PermacodeException.denied(
            failure.getMessage()
                + " The dictionary finds a few of its ids only by decoding. To end that for later versions, an admin can repeat its 'alter --as'.");
      }
      useLocks(rule);
    }
  }

  private void useLocks(Rule rule) {
    locked = new LockedIds(rule.lockedStrays());
    mayBeRaw = rule.kind() == ValueKind.UUID && locked.hasTextOfLength(Uuids.BYTES);
  }

  /**
   * Returns false if one is erased. Only the list of a history that had another rule can do that.
   */
  private boolean decode(Rule rule) {
    // A restore of an earlier version keeps the newest rule, and may have retired its strays.
    long[] codes = lookups.inUse(version, rule.strays());
    Strings texts = lookups.decode(version, codes, Long.MAX_VALUE).orElseThrow();
    for (int row = 0; row < texts.count(); row++) {
      if (!texts.isNull(row)) {
        byId.put(ValueReader.idOf(rule.kind(), texts, row), Cells.of(texts, row));
      }
      mayBeRaw |= rule.kind() == ValueKind.UUID && texts.length(row) == Uuids.BYTES;
    }
    return texts.nullCount() == 0;
  }

  boolean mayBeRaw() {
    return mayBeRaw;
  }

  List<String> lock() {
    return byId.entrySet().stream()
        .map(it -> LockedIds.lock(it.getKey(), it.getValue()))
        .sorted()
        .toList();
  }

  /** For each id in its standard text, the text that is held if it is one of these. */
  @Nullable String[] textsOf(@Nullable String[] ids) {
    LockedIds unread = locked;
    @Nullable String[] texts = new String[ids.length];
    for (int row = 0; row < ids.length; row++) {
      String id = ids[row];
      if (id != null) {
        texts[row] = unread == null ? byId.get(id) : unread.textOf(id);
      }
    }
    if (unread != null) {
      dropThoseNotHeld(texts);
    }
    return texts;
  }

  private void dropThoseNotHeld(@Nullable String[] texts) {
    int[] rows = IntStream.range(0, texts.length).filter(row -> texts[row] != null).toArray();
    Strings found = new Strings();
    for (int row : rows) {
      Cells.add(Objects.requireNonNull(texts[row]), found);
    }
    Codes codes = lookups.encode(version.head(), found);
    for (int i = 0; i < rows.length; i++) {
      if (!codes.has(i)) {
        texts[rows[i]] = null;
      }
    }
  }
}
