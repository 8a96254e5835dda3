package dev.permacode.server;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.authority.Authority;
import dev.permacode.consensus.RaftConsensus;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.CallRows;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.NodeRequest.Forward;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.protocol.StagingId;
import dev.permacode.core.security.Identity;
import dev.permacode.core.security.Limits;
import dev.permacode.core.security.PortSecurity;
import dev.permacode.core.security.Role;
import dev.permacode.core.strings.Label;
import dev.permacode.core.strings.PackedCodes;
import dev.permacode.core.strings.Packer;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.wire.Codec;
import dev.permacode.net.NettyTransport;
import dev.permacode.server.witness.WitnessInMemory;
import dev.permacode.testkit.Ports;
import dev.permacode.testkit.Rights;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Sends a real node every kind of request with each client's role. What isn't listed is denied. */
@Timeout(120)
class PermissionsTest {

  private static final Map<Class<?>, Object> PLAIN_VALUES =
      Map.of(
          int.class,
          1,
          long.class,
          1L,
          boolean.class,
          false,
          String.class,
          "a",
          List.class,
          List.of(),
          Optional.class,
          Optional.empty());

  @ParameterizedTest
  @EnumSource(names = {"READ", "LOAD", "ADMIN"})
  void aClientMaySendOnlyItsRolesRequests(Role role, @TempDir Path folder) throws Exception {
    Authority authority = Authority.create();
    Address at = new Address("127.0.0.1", Ports.reserve());
    // Its seed never starts, so a request that is let through changes nothing.
    NodeOptions options = NodeOptions.defaults(at, List.of(new Address(at.host(), at.port() + 1)));
    try (var _ =
            NodeProcess.start(
                folder,
                options,
                PortSecurity.tls(authority.issue(Role.NODE)),
                new WitnessInMemory().open());
        NettyTransport client = new NettyTransport(1, authority.issue(role))) {
      List<String> letThrough = new ArrayList<>();
      for (Class<?> type : kinds(Request.class).filter(not(Forward.class::equals)).toList()) {
        Request<?> request = (Request<?>) sample(type);
        boolean denied = isDenied(client, at, request);
        if (!denied) {
          letThrough.add(type.getSimpleName());
        }
        if (request instanceof CatalogRequest<?> inner) {
          assertThat(isDenied(client, at, new Forward<>(inner))).isEqualTo(denied);
        }
      }
      assertThat(letThrough)
          .containsExactlyInAnyOrderElementsOf(
              new Rights.Holder(role, Limits.NONE).allowedAt(Rights.Port.NODE));

      Strings labelled = Strings.of(List.of("a"));
      labelled.setLabel(0, new Label(1, 0, 1));
      var offer =
          new NodeRequest.Offer(
              1,
              1,
              1,
              new Head(0, 0, 1),
              List.of(new NodeRequest.Piece(0, 0, true, Packer.pack(labelled), 0)));
      for (Request<?> request :
          List.of(offer, new NodeRequest.Bundle(List.of(new NodeRequest.Stop(1, offer))))) {
        assertThat(isDenied(client, at, request)).isEqualTo(role != Role.ADMIN);
      }
      var large =
          new NodeRequest.Copy(1, new StagingId(1, 1), new int[200_000], new int[200_000], 1);
      assertThat(isDenied(client, at, large)).isTrue();
      for (byte service : new byte[] {RaftConsensus.SERVICE, 99}) {
        assertThatThrownBy(client.call(at, new byte[] {service, 0, 0})::get)
            .hasMessageContaining("role 'node'");
      }
    }
  }

  @ParameterizedTest
  @MethodSource("dev.permacode.testkit.Rights#holders")
  void itsLimitsHoldForEveryRequest(Rights.Holder holder) throws Exception {
    LimitCheck limits = new LimitCheck(holder.limits(), _ -> Rights.DICTIONARY);
    List<String> letThrough = new ArrayList<>();
    for (Class<?> type : kinds(Request.class).filter(not(Forward.class::equals)).toList()) {
      Request<?> request = (Request<?>) sample(type);
      if (Rights.isLetThrough(() -> holder.role().require(Permissions.neededFor(request)))
          && Rights.isLetThrough(() -> limits.check(request))) {
        letThrough.add(type.getSimpleName());
      }
    }
    assertThat(letThrough).containsExactlyInAnyOrderElementsOf(holder.allowedAt(Rights.Port.NODE));
  }

  private static boolean isDenied(NettyTransport client, Address at, Request<?> request)
      throws Exception {
    byte[] reply = client.call(at, new Envelope(1, 1, 0, request).encode()).get();
    return Codec.decode(Reply.class, reply) instanceof Reply.Failure failure
        && failure.kind() == Kind.DENIED;
  }

  private static Stream<Class<?>> kinds(Class<?> type) {
    return type.isSealed()
        ? Arrays.stream(type.getPermittedSubclasses()).flatMap(PermissionsTest::kinds).distinct()
        : Stream.of(type);
  }

  @Test
  void aResumeTellsWhetherItsCredentialIsLimitedThoughItIsPassedOn() {
    Limits limits = new Limits(List.of("mine"), false);
    Identity team = new Identity("team", Role.ADMIN, Instant.MIN, Instant.MAX, limits);
    Identity root = new Identity("root", Role.ADMIN, Instant.MIN, Instant.MAX, Limits.NONE);
    CatalogRequest.Resume word = new CatalogRequest.Resume("mine", 1, 0, false, false);
    CatalogRequest.Resume limited = word.from("team").limited();

    assertThat(Permissions.from(root, word)).isEqualTo(word.from("root"));
    assertThat(Permissions.from(team, word)).isEqualTo(limited);
    assertThat(Permissions.from(team, new NodeRequest.Forward<>(word)))
        .isEqualTo(new NodeRequest.Forward<>(limited));
  }

  @Test
  void joinedCallsBearTheirOwnCredentialsNameWhateverTheyClaim() throws Exception {
    Identity job = new Identity("job", Role.LOAD, Instant.MIN, Instant.MAX, Limits.NONE);
    Request<?> admitted = Permissions.from(job, (Request<?>) sample(NodeRequest.Assign.class));

    assertThat(((NodeRequest.Assign) admitted).terms().credential()).isEqualTo("job");
  }

  private static Object sample(Class<?> type) throws ReflectiveOperationException {
    if (PLAIN_VALUES.containsKey(type)) {
      return PLAIN_VALUES.get(type);
    } else if (type == CatalogRequest.Reports.class) {
      return new CatalogRequest.Reports(
          List.of((CatalogRequest.Report) sample(CatalogRequest.Report.class)), false);
    } else if (type == NodeRequest.Bundle.class) {
      return new NodeRequest.Bundle(List.of((NodeRequest.Stop) sample(NodeRequest.Stop.class)));
    } else if (type == NodeRequest.Assign.class) {
      return new NodeRequest.Assign(
          1,
          (NodeRequest.Assign.Terms) sample(NodeRequest.Assign.Terms.class),
          List.of(),
          List.of(CallRows.of(new Strings(), false)));
    } else if (type == NodeRequest.Decode.class) {
      return new NodeRequest.Decode(
          1, (Head) sample(Head.class), new int[1], new int[] {1}, PackedCodes.pack(new long[1]));
    } else if (type == CatalogRequest.CheckErasedPairs.class) {
      return new CatalogRequest.CheckErasedPairs(1, new long[0], List.of());
    } else if (type.isArray()) {
      return Array.newInstance(type.componentType(), type.componentType().isPrimitive() ? 1 : 0);
    } else if (type.isEnum()) {
      return type.getEnumConstants()[0];
    } else if (type.isSealed()) {
      return sample(type.getPermittedSubclasses()[0]);
    }
    Class<?>[] parts =
        Arrays.stream(type.getRecordComponents())
            .map(RecordComponent::getType)
            .toArray(Class[]::new);
    Constructor<?> canonical = type.getConstructor(parts);
    Object[] values = new Object[parts.length];
    for (int i = 0; i < parts.length; i++) {
      values[i] = sample(parts[i]);
    }
    return canonical.newInstance(values);
  }
}
