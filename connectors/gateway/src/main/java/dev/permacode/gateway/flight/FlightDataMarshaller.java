package dev.permacode.gateway.flight;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.protobuf.lite.ProtoLiteUtils;
import java.io.IOException;
import java.io.InputStream;
import org.apache.arrow.flight.impl.Flight.FlightData;

/** Reads a message with one copy, where gRPC's own marshaller makes two or three. */
final class FlightDataMarshaller implements MethodDescriptor.Marshaller<FlightData> {
  /**
   * Stands for a message that can't be parsed: it is a body with no header. If parsing threw, gRPC
   * would drop that message, deliver the later ones, and tell the listener nothing.
   */
  private static final FlightData UNREADABLE =
      FlightData.newBuilder().setDataBody(ByteString.copyFromUtf8("?")).build();

  /** gRPC resets a stream whose message can't be written, and gives a server no other way to. */
  static final FlightData RESET = FlightData.getDefaultInstance();

  private static final MethodDescriptor.Marshaller<FlightData> STOCK =
      ProtoLiteUtils.marshaller(FlightData.getDefaultInstance());

  @Override
  public InputStream stream(FlightData message) {
    if (message.equals(RESET)) {
      throw Status.CANCELLED.asRuntimeException();
    }
    return STOCK.stream(message);
  }

  @Override
  public FlightData parse(InputStream stream) {
    try {
      // The server takes no compression, so the whole message is there.
      byte[] bytes = new byte[stream.available()];
      stream.readNBytes(bytes, 0, bytes.length);
      CodedInputStream input = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
      input.enableAliasing(true);
      return FlightData.parseFrom(input);
    } catch (IOException e) {
      return UNREADABLE;
    }
  }
}
