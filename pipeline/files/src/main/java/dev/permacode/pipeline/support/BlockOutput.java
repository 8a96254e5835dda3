package dev.permacode.pipeline.support;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/** A stream with one method to write. */
public abstract class BlockOutput extends OutputStream {
  protected abstract void write(ByteBuffer bytes) throws IOException;

  @Override
  public final void write(int oneByte) throws IOException {
    write(new byte[] {(byte) oneByte});
  }

  @Override
  public final void write(byte[] bytes, int start, int length) throws IOException {
    write(ByteBuffer.wrap(bytes, start, length));
  }
}
