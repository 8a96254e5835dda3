package dev.permacode.gateway;

import com.google.protobuf.ByteString;
import dev.permacode.core.security.Credential;
import dev.permacode.core.strings.Strings;
import dev.permacode.gateway.arrow.ColumnWriter;
import dev.permacode.gateway.arrow.IpcMessage;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.arrow.flight.impl.Flight.FlightData;
import org.apache.arrow.flight.impl.Flight.FlightDescriptor;

/** One connection of plain gRPC, whose calls send any bytes and read only when told to. */
record RawFlight(ManagedChannel channel) implements AutoCloseable {
  private static final int WINDOW_BYTES = 64 << 10;

  private static final class Raw implements MethodDescriptor.Marshaller<byte[]> {
    @Override
    public InputStream stream(byte[] message) {
      return new ByteArrayInputStream(message);
    }

    @Override
    public byte[] parse(InputStream ignored) {
      return new byte[0];
    }
  }

  record Call(ClientCall<byte[], byte[]> grpc, CompletableFuture<Status> ended) {
    Call send(List<byte[]> messages) {
      messages.forEach(grpc::sendMessage);
      return this;
    }

    Call end() {
      grpc.halfClose();
      return this;
    }

    Status read() {
      grpc.request(Integer.MAX_VALUE);
      return ended.join();
    }
  }

  static RawFlight connect(TestGateway gateway) {
    return new RawFlight(to(gateway).usePlaintext().build());
  }

  static RawFlight connect(TestGateway gateway, Credential as) throws IOException {
    return new RawFlight(
        to(gateway)
            .overrideAuthority(Credential.SERVER_NAME)
            .sslContext(
                GrpcSslContexts.forClient()
                    .keyManager(as.key(), as.certificate())
                    .trustManager(as.authorities())
                    .build())
            .build());
  }

  private static NettyChannelBuilder to(TestGateway gateway) {
    URI url = URI.create(gateway.flightUrl());
    return NettyChannelBuilder.forAddress(new InetSocketAddress(url.getHost(), url.getPort()))
        .flowControlWindow(WINDOW_BYTES);
  }

  /** A call's first message, which also has the schema of a column of strings. */
  static byte[] command(String json) {
    return data(ColumnWriter.valueSchema(false, Map.of()))
        .setFlightDescriptor(FlightDescriptor.newBuilder().setCmd(ByteString.copyFromUtf8(json)))
        .build()
        .toByteArray();
  }

  static byte[] batch(String value) {
    return batch(List.of(value));
  }

  static byte[] batch(List<String> values) {
    return data(ColumnWriter.batch(Strings.of(values))).build().toByteArray();
  }

  static byte[] commit() {
    return FlightData.newBuilder()
        .setAppMetadata(ByteString.copyFromUtf8("commit"))
        .build()
        .toByteArray();
  }

  private static FlightData.Builder data(IpcMessage message) {
    return FlightData.newBuilder()
        .setDataHeader(ByteString.copyFrom(message.header()))
        .setDataBody(ByteString.copyFrom(message.body()));
  }

  Call begin(List<byte[]> messages) {
    ClientCall<byte[], byte[]> call =
        channel.newCall(
            MethodDescriptor.newBuilder(new Raw(), new Raw())
                .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                .setFullMethodName("arrow.flight.protocol.FlightService/DoExchange")
                .build(),
            CallOptions.DEFAULT);
    CompletableFuture<Status> ended = new CompletableFuture<>();
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onClose(Status status, Metadata trailers) {
            ended.complete(status);
          }
        },
        new Metadata());
    return new Call(call, ended).send(messages);
  }

  Status call(List<byte[]> messages) {
    return begin(messages).end().read();
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }
}
