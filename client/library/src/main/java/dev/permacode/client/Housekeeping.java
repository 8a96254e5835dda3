package dev.permacode.client;

import dev.permacode.client.routing.ClientContext;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.DictionaryInfo;
import dev.permacode.core.protocol.Dropped;
import dev.permacode.core.protocol.Reply;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/** Changes to the list of dictionaries. Each is sent by id, so a late copy harms no namesake. */
final class Housekeeping {
  private final ClientContext context;
  private final Reply.Dictionaries all;

  Housekeeping(ClientContext context) {
    this.context = context;
    this.all = context.ask(new CatalogRequest.ListDictionaries());
  }

  static LongStream idsOf(Reply.Dictionaries all) {
    return LongStream.concat(
        all.present().stream().mapToLong(DictionaryInfo::id),
        all.dropped().stream().mapToLong(Dropped::dictionary));
  }

  void rename(String old, String name) {
    DictionaryInfo found = named(old).orElse(null);
    if (found != null) {
      context.ask(new CatalogRequest.Rename(found.id(), found.formerNames().size(), name));
      return;
    }
    List<String> former = named(name).map(DictionaryInfo::formerNames).orElse(List.of());
    if (former.isEmpty() || !former.get(former.size() - 1).equals(old)) {
      throw notFound(old);
    }
    // The first try may not have reached the witness.
    context.ask(new CatalogRequest.Rename(named(name).orElseThrow().id(), former.size() - 1, name));
  }

  boolean drop(String name) {
    Optional<Long> present = named(name).map(DictionaryInfo::id);
    context.ask(
        new CatalogRequest.Drop(
            present.or(() -> lastDropped(name)).orElseThrow(() -> notFound(name)), name));
    return present.isPresent();
  }

  void hold(String name) {
    DictionaryInfo found = named(name).orElseThrow(() -> notFound(name));
    context.ask(new CatalogRequest.HoldLoads(found.id(), found.version()));
  }

  void noteOldSideStopped(String name) {
    context.ask(
        new CatalogRequest.OldSideStopped(named(name).orElseThrow(() -> notFound(name)).id()));
  }

  void replace(String name, String copy) {
    DictionaryInfo found = named(name).orElseThrow(() -> notFound(name));
    List<String> former = found.formerNames();
    if (named(copy).isPresent() && !copy.equals(name)) {
      context.ask(new CatalogRequest.Replace(found.id(), name, named(copy).get().id()));
    } else if (copy.equals(name)) {
      throw PermacodeException.invalid("A dictionary can't replace itself.");
    } else if (former.isEmpty() || !former.get(former.size() - 1).equals(copy)) {
      throw notFound(copy);
    } else {
      // The first try may not have reached the witness.
      long original = lastDropped(name).orElseThrow(() -> notFound(copy));
      context.ask(new CatalogRequest.Replace(original, name, found.id()));
    }
  }

  private Optional<Long> lastDropped(String name) {
    return all.dropped().stream()
        .filter(it -> it.name().equals(name))
        .map(Dropped::dictionary)
        .reduce((first, last) -> last);
  }

  private Optional<DictionaryInfo> named(String name) {
    return all.present().stream().filter(it -> it.name().equals(name)).findAny();
  }

  private static PermacodeException notFound(String name) {
    return new PermacodeException(
        PermacodeException.Kind.NOT_FOUND,
        "There is no dictionary named '" + name + "'. See 'permacode list'.");
  }
}
