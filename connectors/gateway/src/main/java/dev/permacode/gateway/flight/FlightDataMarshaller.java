package dev.permacode.gateway.flight;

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
  private static final MethodDescriptor.Marshaller<FlightData> STOCK =
      ProtoLiteUtils.marshaller(FlightData.getDefaultInstance());

  @Override
  public InputStream stream(FlightData message) {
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
      throw Status.INVALID_ARGUMENT
          .withDescription("A message is not Flight data.")
          .asRuntimeException();
    }
  }
}
