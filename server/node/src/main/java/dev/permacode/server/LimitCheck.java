package dev.permacode.server;

import dev.permacode.core.protocol.AboutDictionary;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.security.Limits;
import java.util.function.LongFunction;

/** Holds requests to a credential's {@link Limits}. A relay checks what it is to pass on. */
final class LimitCheck {
  private final Limits limits;
  private final LongFunction<String> names;

  LimitCheck(Limits limits, LongFunction<String> names) {
    this.limits = limits;
    this.names = names;
  }

  void check(Request<?> request) {
    if (request instanceof NodeRequest.Pinned && !(request instanceof NodeRequest.Encode)) {
      limits.requireDecoding();
    }
    if (!limits.dictionaries().isEmpty()) {
      checkDictionaries(request);
    }
  }

  private void checkDictionaries(Request<?> request) {
    switch (request) {
      case CatalogRequest.Status _,
          CatalogRequest.ListDictionaries _,
          NodeRequest.Probe _,
          NodeRequest.AskJoiner _ -> {}
      case NodeRequest.Forward<?> forward -> check(forward.request());
      case NodeRequest.Bundle bundle -> bundle.stops().forEach(stop -> check(stop.request()));
      case CatalogRequest.Describe it when it.dictionary() == 0 ->
          limits.requireDictionary(it.name());
      case CatalogRequest.Create it -> limits.requireDictionary(it.spec().name());
      case CatalogRequest.BeginRestore it -> limits.requireDictionary(it.spec().name());
      case CatalogRequest.Resume it -> limits.requireDictionary(it.name());
      // It counts only under this name, and a retry finds no dictionary to ask about.
      case CatalogRequest.Drop it -> limits.requireDictionary(it.name());
      case CatalogRequest.Replace it -> {
        limits.requireDictionary(it.name());
        require(it.copy());
      }
      case CatalogRequest.Rename it -> {
        require(it.dictionary());
        limits.requireDictionary(it.name());
      }
      case CatalogRequest.Report it -> require(it.writer().dictionary());
      case CatalogRequest.Queue it -> require(it.writer().dictionary());
      case CatalogRequest.Withdraw it -> require(it.writer().dictionary());
      case AboutDictionary it -> require(it.dictionary());
      default -> limits.requireWholeCluster();
    }
  }

  private void require(long dictionary) {
    limits.requireDictionary(names.apply(dictionary));
  }
}
