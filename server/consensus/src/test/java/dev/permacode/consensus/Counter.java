package dev.permacode.consensus;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/** A state machine that keeps only the count of its commands, and answers each with that. */
final class Counter implements StateMachine {
  private long commands;

  @Override
  public byte[] apply(byte[] command) {
    return ByteBuffer.allocate(Long.BYTES).putLong(++commands).array();
  }

  @Override
  public byte[] lossWarning() {
    return new byte[0];
  }

  @Override
  public void moved(long cluster) {}

  @Override
  public void snapshot(OutputStream out) throws IOException {
    new DataOutputStream(out).writeLong(commands);
  }

  @Override
  public void restore(InputStream in) throws IOException {
    commands = new DataInputStream(in).readLong();
  }
}
