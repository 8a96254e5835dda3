package dev.permacode.pipeline.worker;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.Topology;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** What a worker remembers of dictionaries, so that hundreds don't ask the catalog for each job. */
final class KnownDictionaries {
  private final Map<String, Topology> byName = new ConcurrentHashMap<>();

  Dictionary open(Permacode client, Batch.Subject wanted) {
    Topology known = byName.get(wanted.dictionary());
    if (known != null && Batch.Subject.of(known, wanted.column()).equals(wanted)) {
      return client.fixedAt(known);
    }
    Dictionary found = client.dictionary(wanted.dictionary()).fixed();
    if (Batch.Subject.of(found.topology(), null).id() != wanted.id()) {
      throw PermacodeException.invalid(
          "The name '" + wanted.dictionary() + "' has passed to another dictionary.");
    }
    byName.put(wanted.dictionary(), found.topology());
    return found;
  }
}
