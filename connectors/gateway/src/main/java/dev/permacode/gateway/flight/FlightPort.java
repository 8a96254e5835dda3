package dev.permacode.gateway.flight;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.permacode.core.security.Credential;
import dev.permacode.core.security.Identity;
import dev.permacode.core.security.PortSecurity;
import dev.permacode.gateway.Settings;
import dev.permacode.gateway.service.CallBudget;
import dev.permacode.gateway.service.Turns;
import io.grpc.Codec;
import io.grpc.DecompressorRegistry;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyServerBuilder;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.apache.arrow.flight.impl.Flight.FlightData;

/** Serves Flight's DoExchange to callers with the right role, a few at a time. */
public final class FlightPort implements AutoCloseable {
  private static final String SERVICE = "arrow.flight.protocol.FlightService";

  private final Settings settings;
  private final BulkCalls calls;
  private final Turns turns;
  private final Tickets tickets = new Tickets();
  private final Executor threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("flight-", 0).daemon().factory());
  private final Server server;

  public FlightPort(Settings settings, CallBudget budget, BulkCalls calls, Turns turns) {
    this.settings = settings;
    this.calls = calls;
    this.turns = turns;
    FlightDataMarshaller marshaller = new FlightDataMarshaller();
    MethodDescriptor<FlightData, FlightData> doExchange =
        MethodDescriptor.newBuilder(marshaller, marshaller)
            .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
            .setFullMethodName(SERVICE + "/DoExchange")
            .build();
    NettyServerBuilder builder =
        NettyServerBuilder.forAddress(settings.security().resolve(settings.flight()))
            .executor(threads)
            .addStreamTracerFactory(CallEnd.FOR_EACH_CALL)
            .maxInboundMessageSize(budget.messageBytes())
            // Every open call, even one that waits for its turn, may fill its window.
            .flowControlWindow(budget.messageBytes() / 32)
            // gRPC's own allocator frees and clears its small chunks over and over in a full
            // window.
            .withChildOption(ChannelOption.ALLOCATOR, ByteBufAllocator.DEFAULT)
            .withChildOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(1 << 10, 1 << 16, 1 << 18))
            .decompressorRegistry(
                DecompressorRegistry.emptyInstance().with(Codec.Identity.NONE, false))
            // A client whose machine is lost gives up its turn, and its load.
            .keepAliveTime(1, MINUTES)
            // By default gRPC hangs up on a caller that pings more than once in five minutes.
            .permitKeepAliveTime(1, SECONDS)
            .permitKeepAliveWithoutCalls(true)
            .addService(
                ServerServiceDefinition.builder(SERVICE)
                    .addMethod(doExchange, this::accept)
                    .build());
    try {
      if (settings.security().credential().isPresent()) {
        builder.sslContext(mutualTls(settings.security().credential().get()));
      }
      server = builder.build().start();
    } catch (IOException e) {
      throw PortSecurity.cannotListen(
          settings.flight(), Objects.requireNonNullElse(e.getCause(), e));
    }
  }

  private static SslContext mutualTls(Credential credential) throws IOException {
    return GrpcSslContexts.configure(
            SslContextBuilder.forServer(credential.key(), credential.certificate()))
        .trustManager(credential.authorities())
        .clientAuth(ClientAuth.REQUIRE)
        .protocols(Credential.PROTOCOL)
        .build();
  }

  public String url() {
    return (settings.security().credential().isPresent() ? "grpc+tls://" : "grpc://")
        + settings.flight();
  }

  private Exchange accept(ServerCall<FlightData, FlightData> call, Metadata headers) {
    Exchange exchange = new Exchange(call, settings.idleLimit(), () -> checkDates(call));
    CallEnd end = CallEnd.current();
    String ticket = headers.get(Tickets.HEADER);
    Supplier<Status> work =
        ticket == null
            ? () -> serve(new Streams(exchange, tickets), identityOf(call), end)
            : () -> tickets.join(ticket, identityOf(call), exchange);
    threads.execute(() -> end.close(call, outcomeOf(work)));
    return exchange;
  }

  private Status serve(Streams streams, Optional<Identity> caller, CallEnd end) {
    Status status = outcomeOf(() -> answerInTurn(streams, caller, end));
    streams.end(status);
    return status;
  }

  private Status answerInTurn(Streams streams, Optional<Identity> caller, CallEnd end) {
    try (Turns.Turn turn = end.awaitTurn(turns::enter)) {
      streams.runIn(turn);
      Status status =
          outcomeOf(
              () -> {
                calls.answer(streams, caller, turn, end);
                return Status.OK;
              });
      turn.beginAnswer();
      boolean keepsTurn = !turn.tradeForRoom(streams.finish());
      boolean hadItsTime = status.getCode() == Status.Code.DEADLINE_EXCEEDED;
      streams.deliverOrReset(keepsTurn && hadItsTime ? Duration.ZERO : settings.idleLimit());
      return status;
    }
  }

  private static Status outcomeOf(Supplier<Status> work) {
    try {
      return work.get();
    } catch (RuntimeException | Error e) {
      return Statuses.of(e);
    }
  }

  /** A call may last longer than its caller's credential. */
  private void checkDates(ServerCall<?, ?> call) {
    if (settings.security().credential().isPresent()) {
      identityOf(call);
    }
  }

  private Optional<Identity> identityOf(ServerCall<?, ?> call) {
    settings
        .security()
        .checkUser(
            call.getAttributes().get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR),
            call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
    return settings
        .security()
        .credential()
        .map(
            own ->
                own.admit(
                    Objects.requireNonNull(
                        call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION))));
  }

  public void refuseNewCalls() {
    server.shutdown();
  }

  public void awaitRunningCalls(Duration time) throws InterruptedException {
    server.awaitTermination(time.toNanos(), NANOSECONDS);
  }

  @Override
  public void close() {
    server.shutdownNow();
  }
}
