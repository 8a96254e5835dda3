package dev.permacode.gateway.arrow;

import java.nio.ByteBuffer;

/** One message of an Arrow stream: a FlatBuffers header, and the buffers that it describes. */
public record IpcMessage(ByteBuffer header, ByteBuffer body) {}
