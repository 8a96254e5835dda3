package dev.permacode.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.permacode.core.strings.Strings;
import dev.permacode.gateway.arrow.ColumnWriter;
import dev.permacode.gateway.arrow.IpcMessage;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.SharedCluster;
import dev.permacode.testkit.TestCluster;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.arrow.flight.impl.Flight.FlightData;
import org.apache.arrow.flight.impl.Flight.FlightDescriptor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Messages that no stock client would send, as bytes over plain gRPC. */
@ExtendWith(SharedCluster.class)
final class UnreadableMessageTest {
  private static final String LOAD = "{\"op\": \"load\", \"dictionary\": \"unreadable\"}";

  /** A header that is cut short, a body with no header, and a field that Flight doesn't have. */
  private static final List<String> BAD_BATCHES = List.of("120501", "c23e0101", "2a0101");

  private static final String PATH_THAT_IS_NOT_UTF_8 = "0a0508011a01ff";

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

  @Test
  void theyCommitNothingAndGiveTheirTurnBack(TestCluster cluster, @TempDir Path folder)
      throws Exception {
    Cli cli = cluster.cli(folder);
    cli.run("create", "unreadable").succeeded();
    try (TestGateway gateway = TestGateway.start(cli)) {
      URI url = URI.create(gateway.flightUrl());
      ManagedChannel channel =
          NettyChannelBuilder.forAddress(new InetSocketAddress(url.getHost(), url.getPort()))
              .usePlaintext()
              .build();
      try {
        for (String bad : BAD_BATCHES) {
          assertRefused(call(channel, loadEndingIn(HexFormat.of().parseHex(bad))));
          assertRefused(call(channel, List.of(HexFormat.of().parseHex(PATH_THAT_IS_NOT_UTF_8))));
        }
        gateway.awaitMetric("permacode_gateway_calls_running{port=\"flight\"} 0.0");
        assertThat(cli.run("versions", "unreadable", "--json").json()).isEmpty();
        assertThat(call(channel, loadEndingIn(batch("bob"))).getCode()).isEqualTo(Status.Code.OK);
      } finally {
        channel.shutdownNow();
      }
    }
  }

  private static void assertRefused(Status status) {
    assertThat(status.getCode()).isEqualTo(Status.Code.INVALID_ARGUMENT);
    assertThat(status.getDescription()).contains("not Flight data");
  }

  private static List<byte[]> loadEndingIn(byte[] lastBatch) {
    return List.of(
        data(ColumnWriter.valueSchema(false, Map.of()))
            .setFlightDescriptor(
                FlightDescriptor.newBuilder().setCmd(ByteString.copyFromUtf8(LOAD)))
            .build()
            .toByteArray(),
        batch("ann"),
        lastBatch,
        FlightData.newBuilder()
            .setAppMetadata(ByteString.copyFromUtf8("commit"))
            .build()
            .toByteArray());
  }

  private static byte[] batch(String value) {
    return data(ColumnWriter.batch(Strings.of(List.of(value)))).build().toByteArray();
  }

  private static FlightData.Builder data(IpcMessage message) {
    return FlightData.newBuilder()
        .setDataHeader(ByteString.copyFrom(message.header()))
        .setDataBody(ByteString.copyFrom(message.body()));
  }

  private static Status call(ManagedChannel channel, List<byte[]> messages) {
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
    call.request(Integer.MAX_VALUE);
    messages.forEach(call::sendMessage);
    call.halfClose();
    return ended.join();
  }
}
