package dev.permacode.pipeline.worker;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.Topology;
import dev.permacode.core.security.Caller;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** What a worker remembers of dictionaries, so that hundreds don't ask the catalog for each job. */
final class KnownDictionaries {
  private final Map<String, Topology> byName = new ConcurrentHashMap<>();

  /** A job outlasts a rename, unless the name is what its caller's limits were held against. */
  Dictionary open(Permacode client, Batch.Subject wanted, Caller caller) {
    boolean needsName = !caller.limits().dictionaries().isEmpty();
    return find(client, wanted, needsName)
        .whileNamed(needsName ? wanted.dictionary() : "")
        .onBehalfOf(caller.identity());
  }

  private Dictionary find(Permacode client, Batch.Subject wanted, boolean needsName) {
    Topology known = byName.get(wanted.dictionary());
    if (known != null && Batch.Subject.of(known, wanted.column()).equals(wanted)) {
      return client.fixedAt(known);
    }
    Dictionary found =
        needsName
            ? client.dictionary(wanted.dictionary())
            : client.fixedAt(client.context().describe(wanted.id()));
    if (found.id() != wanted.id()) {
      throw PermacodeException.invalid(
          "The name '" + wanted.dictionary() + "' has passed to another dictionary.");
    }
    byName.put(wanted.dictionary(), found.topology());
    return found;
  }
}
