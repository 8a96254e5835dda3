package dev.permacode.trino;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Mark;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.DictionaryInfo;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** The dictionaries of one catalog's cluster. Thread-safe. */
final class Dictionaries implements AutoCloseable {
  private final Permacode client;
  private final Map<Long, Dictionary> opened = new ConcurrentHashMap<>();

  Dictionaries(Permacode client) {
    this.client = client;
  }

  /** Gives the client's failures to Trino's user as they are worded. */
  static <T> T asking(Supplier<T> work) {
    try {
      return work.get();
    } catch (PermacodeException e) {
      throw new TrinoException(
          switch (e.kind()) {
            case DENIED -> StandardErrorCode.PERMISSION_DENIED;
            case INVALID, NOT_FOUND, MISSING -> StandardErrorCode.GENERIC_USER_ERROR;
            default -> StandardErrorCode.GENERIC_INTERNAL_ERROR;
          },
          e.getMessage(),
          e);
    }
  }

  List<String> names() {
    return asking(client::list).stream().map(DictionaryInfo::name).toList();
  }

  /** Trino puts every name in lower case. */
  Optional<Dictionary> named(String table) {
    List<String> found = names().stream().filter(table::equalsIgnoreCase).toList();
    if (found.size() > 1) {
      throw new TrinoException(
          StandardErrorCode.AMBIGUOUS_NAME,
          "Trino can't tell the dictionaries %s apart, since it ignores case. Rename one."
              .formatted(found));
    }
    return found.stream().findAny().map(name -> asking(() -> client.dictionary(name)));
  }

  /** It fails if the cluster has gone on to another history since the version was pinned. */
  Snapshot at(PinnedVersion pinned) {
    Mark mark = Mark.parse(pinned.mark());
    return asking(
        () -> {
          Snapshot snapshot = opened.computeIfAbsent(pinned.id(), this::open).at(mark.version());
          snapshot.checkMark(mark, "this query");
          return snapshot;
        });
  }

  private Dictionary open(long id) {
    return client.fixedAt(client.context().describe(id)).whileNamed("");
  }

  @Override
  public void close() {
    client.close();
  }
}
