package dev.permacode.consensus;

import dev.permacode.core.PermacodeException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** A state machine that remembers its commands, and answers each with their count. */
final class ListMachine implements StateMachine {
  private final List<String> commands = new ArrayList<>();
  volatile int restores;
  volatile boolean damaged;
  volatile boolean damagedAtNextSnapshot;
  volatile String poison = "no command is this";

  synchronized List<String> commands() {
    return List.copyOf(commands);
  }

  @Override
  public synchronized byte[] apply(byte[] command) {
    String text = new String(command, StandardCharsets.UTF_8);
    if (text.equals(poison)) {
      throw new IllegalStateException("poisoned");
    }
    commands.add(text);
    return ByteBuffer.allocate(Integer.BYTES).putInt(commands.size()).array();
  }

  @Override
  public synchronized void snapshot(OutputStream out) throws IOException {
    if (damagedAtNextSnapshot) {
      damagedAtNextSnapshot = false;
      damaged = true;
      throw PermacodeException.unavailable("damaged");
    }
    out.write(String.join("\n", commands).getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public synchronized void restore(InputStream in) throws IOException {
    commands.clear();
    commands.addAll(new String(in.readAllBytes(), StandardCharsets.UTF_8).lines().toList());
    restores++;
    damaged = false;
  }

  @Override
  public boolean isDamaged() {
    return damaged;
  }
}
