package dev.permacode.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.protocol.Topology;
import dev.permacode.core.security.Limits;
import dev.permacode.core.strings.PackedCodes;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What only a client that makes its own requests could try. */
class LimitCheckTest {
  private static final Head AT = new Head(1, 1, 1);

  private final LimitCheck limited =
      new LimitCheck(new Limits(List.of("d1"), false), id -> "d" + id);

  private static List<Request<?>> about(long id) {
    CatalogRequest.Writer writer = new CatalogRequest.Writer(id, "load", 1, 0, 1);
    NodeRequest.Stop allowed =
        new NodeRequest.Stop(0, new NodeRequest.Offer(1, 1, 1, AT, List.of()));
    NodeRequest.Offer offer = new NodeRequest.Offer(id, 1, 1, AT, List.of());
    return List.of(
        offer,
        new NodeRequest.Decode(id, AT, new int[0], new int[0], PackedCodes.pack(new long[0])),
        new NodeRequest.Bundle(List.of(allowed, new NodeRequest.Stop(1, offer))),
        new NodeRequest.Forward<>(
            new CatalogRequest.Begin(id, "load", 1, List.of(), "d1", "", false, false)),
        new CatalogRequest.Describe("d1", 0, id),
        new CatalogRequest.Latest(id, false, 0, "d1"),
        new CatalogRequest.Withdraw(writer, CatalogRequest.Phase.READING, ""));
  }

  @Test
  void aDropIsKnownByItsNameSinceItsRetryFindsNoDictionary() {
    LimitCheck afterTheDrop =
        new LimitCheck(
            new Limits(List.of("d1"), false),
            _ -> {
              throw Topology.noSuchDictionary();
            });
    afterTheDrop.check(new CatalogRequest.Drop(1, "d1"));
    assertThatThrownBy(() -> afterTheDrop.check(new CatalogRequest.Drop(1, "d2")))
        .hasMessageContaining("only for these");
    assertThatThrownBy(() -> afterTheDrop.check(new CatalogRequest.Drop(2, "")))
        .hasMessageContaining("only for these");
  }

  @Test
  void aDictionaryIsKnownByItsIdAndInsideARelayedRequest() {
    about(1).forEach(limited::check);
    assertThat(about(2))
        .allSatisfy(
            request ->
                assertThatThrownBy(() -> limited.check(request))
                    .hasMessageContaining("only for these"));
  }
}
