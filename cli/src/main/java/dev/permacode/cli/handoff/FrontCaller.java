package dev.permacode.cli.handoff;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.cli.handoff.Wire.Kind;
import dev.permacode.cli.handoff.Wire.Message;
import dev.permacode.cli.support.Caller;
import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.FileErrors;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.pipeline.support.BlockOutput;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;

/** A {@link Front}, as the command that runs for it in a worker sees it. */
final class FrontCaller implements Caller, AutoCloseable {
  private static final int BLOCK_BYTES = 1 << 20;
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(20);
  private static final String GONE = "the command has ended";

  private final CompletableFuture<Wire> wire = new CompletableFuture<>();
  private final KeptConnections connections;
  private final boolean hasTerminal;
  private final Path temporaryFolder;

  /** An interrupt of a thread that is writing would close the socket, so none but this writes. */
  private final ExecutorService sender =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("to-front").factory());

  private final Map<Kind, Queue<CompletableFuture<String>>> unanswered = new EnumMap<>(Kind.class);
  private boolean isGone;
  private volatile OutputStream input = OutputStream.nullOutputStream();

  FrontCaller(KeptConnections connections, boolean hasTerminal, Path temporaryFolder) {
    this.connections = connections;

    this.hasTerminal = hasTerminal;
    this.temporaryFolder = temporaryFolder;
  }

  /** Until then, all that the command asks of the front waits. */
  void attach(Wire connected) throws IOException {
    if (!wire.complete(connected)) {
      connected.close();
    }
  }

  /** Returns when the front has gone. That, like a signal, runs {@code stop}. */
  void listen(BooleanSupplier isAlive, Runnable stop) {
    try (Wire connected = awaitWire(isAlive)) {
      while (true) {
        Message message = connected.receive();
        switch (message.kind) {
          case SIGNAL -> stop.run();
          case INPUT -> take(message.bytes);
          default -> answer(message.kind, message.text());
        }
      }
    } catch (IOException frontEnded) {
      close();
      stop.run();
    }
  }

  private Wire awaitWire(BooleanSupplier isAlive) throws IOException {
    SystemScheduler clock = new SystemScheduler();
    while (!clock.await(wire, BETWEEN_LOOKS)) {
      if (!isAlive.getAsBoolean() && wire.cancel(false)) {
        throw new EOFException();
      }
    }
    return wire.join();
  }

  private void take(byte[] bytes) {
    try {
      input.write(bytes);
    } catch (IOException e) {
      input = OutputStream.nullOutputStream();
      answer(Kind.READ, FileErrors.reason(e));
    }
  }

  private synchronized void answer(Kind kind, String text) {
    CompletableFuture<String> answer = waitingFor(kind).poll();
    if (answer != null) {
      answer.complete(text);
    }
  }

  private Queue<CompletableFuture<String>> waitingFor(Kind kind) {
    return unanswered.computeIfAbsent(kind, _ -> new ArrayDeque<>());
  }

  private synchronized CompletableFuture<String> ask(Kind kind, byte[] bytes) {
    if (isGone) {
      return CompletableFuture.completedFuture(GONE);
    }
    CompletableFuture<String> answer = new CompletableFuture<>();
    waitingFor(kind).add(answer);
    tell(kind, bytes);
    return answer;
  }

  private synchronized void tell(Kind kind, byte[] bytes) {
    if (!isGone) {
      sender.execute(
          () -> {
            try {
              wire.join().send(kind, ByteBuffer.wrap(bytes));
            } catch (IOException | CancellationException frontEnded) {
              close();
            }
          });
    }
  }

  private static void await(CompletableFuture<String> answer) throws IOException {
    try {
      if (!answer.get().isEmpty()) {
        throw new IOException(answer.get());
      }
    } catch (InterruptedException | ExecutionException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted");
    }
  }

  @Override
  public void copyInput(OutputStream to) throws IOException {
    input = to;
    await(ask(Kind.READ, new byte[0]));
  }

  @Override
  public OutputStream output() {
    return stream(Kind.OUTPUT);
  }

  @Override
  public OutputStream error() {
    return stream(Kind.ERROR);
  }

  private OutputStream stream(Kind kind) {
    return new BlockOutput() {
      @Override
      protected void write(ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
          byte[] block = new byte[Math.min(bytes.remaining(), BLOCK_BYTES)];
          bytes.get(block);
          CompletableFuture<String> answer = ask(kind, block);
          if (kind == Kind.ERROR) {
            // An interrupted command must still be able to say so.
            answer.join();
          }
          await(answer);
        }
      }
    };
  }

  @Override
  public boolean hasTerminal() {
    return hasTerminal;
  }

  @Override
  public Path temporaryFolder() {
    return temporaryFolder;
  }

  @Override
  public Permacode connect(List<Address> cluster, ClientOptions options) {
    return connections.connect(cluster, options);
  }

  /** It asks the front, so nothing commits for one that has been killed or is paused. */
  @Override
  public boolean askedToStop() {
    return !ask(Kind.ANY_SIGNAL, new byte[0]).join().isEmpty();
  }

  @Override
  public void ifCutShort(String advice) {
    tell(Kind.ADVICE, advice.getBytes(UTF_8));
  }

  void exit(int status) {
    tell(Kind.EXIT, Integer.toString(status).getBytes(UTF_8));
  }

  @Override
  public synchronized void close() {
    isGone = true;
    unanswered.values().forEach(answers -> answers.forEach(answer -> answer.complete(GONE)));
    sender.shutdown();
  }
}
