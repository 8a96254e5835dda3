package dev.permacode.cli.handoff;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.permacode.cli.handoff.Wire.Kind;
import dev.permacode.cli.handoff.Wire.Message;
import dev.permacode.cli.support.Exit;
import dev.permacode.cli.support.Pipes;
import dev.permacode.cli.support.Signals;
import dev.permacode.cli.support.Terminal;
import dev.permacode.core.FileErrors;
import dev.permacode.pipeline.support.BlockOutput;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The process that bin/permacode starts when a worker is idle. The worker begins the command while
 * this JVM is still starting, and it only carries streams and signals. A short command waits for
 * every class that it loads, so it has no lambdas and no libraries.
 */
public final class Front {
  private static final long NANOS_BETWEEN_LOOKS = 50_000_000;

  /** A worker that is paused must not hold commands up. */
  private static final int LOOKS_FOR_ACCEPTANCE = 40;

  private final String[] arguments;
  private final Wire wire;

  private final Path offer = Path.of(System.getProperty("permacode.offer"));
  private boolean isWithdrawn;
  private volatile boolean isConnected;

  private volatile String advice = "";

  private Front(String[] arguments, Wire wire) {
    this.arguments = arguments;
    this.wire = wire;
  }

  public static void main(String[] arguments) throws IOException {
    Path socket = Path.of(System.getProperty("permacode.socket"));
    try (SocketChannel channel = SocketChannel.open(StandardProtocolFamily.UNIX)) {
      Front front = new Front(arguments, new Wire(channel));
      front.new Watch().start();
      try {
        front.connect(channel, socket);
        Runtime.getRuntime().halt(front.serve());
      } catch (IOException declinedOrEnded) {
        if (!front.withdraw()) {
          String cause = "The worker that was running this command has ended. Its log may say why.";
          Runtime.getRuntime().halt(front.cutShort(cause));
        }
      }
    }
    Libc.relaunch(List.of(arguments));
  }

  /** Whoever deletes the offer runs the command. Returns whether this process has. */
  private synchronized boolean withdraw() throws IOException {
    isWithdrawn |= Files.deleteIfExists(offer);
    return isWithdrawn;
  }

  private void connect(SocketChannel channel, Path socket) throws IOException {
    try {
      channel.connect(UnixDomainSocketAddress.of(socket));
    } catch (ConnectException workerWasKilled) {
      Files.deleteIfExists(socket);
      throw workerWasKilled;
    }
    wire.send(
        Kind.OFFER,
        String.join(
            "\0",
            Files.readSymbolicLink(Path.of("/proc/self")).toString(),
            Files.readSymbolicLink(Path.of("/proc/self/ns/pid")).toString()));
    isConnected = true;
  }

  /** Returns the command's exit status. */
  private int serve() throws IOException {
    Pump output = new Pump(FileDescriptor.out);
    Pump error = new Pump(FileDescriptor.err);
    output.start();
    error.start();
    while (true) {
      Message message = wire.receive();
      switch (message.kind) {
        case READ -> new Feeder().start();
        case OUTPUT -> output.queue.add(message);
        case ERROR -> error.queue.add(message);
        case ADVICE -> advice = message.text();
        case ANY_SIGNAL -> wire.send(Kind.ANY_SIGNAL, askedToStop() ? "yes" : "");
        case EXIT -> {
          return Integer.parseInt(message.text());
        }
        default -> throw new IOException("declined");
      }
    }
  }

  private int cutShort(String cause) {
    boolean isLoad = arguments[0].equals("load");
    String toDo = advice.isEmpty() ? "Run the same command again" + withItsId() + "." : advice;
    System.err.println("permacode: " + Terminal.message(cause + " " + toDo));
    return isLoad || !advice.isEmpty() ? Exit.UNSETTLED : Exit.FAILED;
  }

  private String withItsId() {
    Matcher id = Pattern.compile("\0--id[\0=]([^\0]*)").matcher(String.join("\0", arguments));
    return id.find() ? ", with --id " + id.group(1) : "";
  }

  /** As {@link Signals#askedToStop}, without the time that it takes to link a native call. */
  private static boolean askedToStop() throws IOException {
    try (FileInputStream in = new FileInputStream("/proc/self/status")) {
      String status = new String(in.readAllBytes(), ISO_8859_1);
      int end = status.indexOf('\n', status.indexOf("\nShdPnd:") + 1);
      return (Long.parseLong(status, end - 8, end, 16) & Signals.STOPS) != 0;
    }
  }

  /** A thread that has nothing left to do once the worker has gone. */
  private abstract static class Helper extends Thread {
    Helper() {
      setDaemon(true);
    }

    abstract void work() throws IOException, InterruptedException;

    @Override
    public final void run() {
      try {
        work();
      } catch (IOException | InterruptedException workerEnded) {
        // The main thread reports it.
      }
    }
  }

  private final class Watch extends Helper {
    @Override
    void work() throws IOException, InterruptedException {
      for (int look = 0; Files.exists(offer) || !askedToStop() || !isConnected; look++) {
        if (look == LOOKS_FOR_ACCEPTANCE && withdraw()) {
          wire.close();
          return;
        }
        LockSupport.parkNanos(NANOS_BETWEEN_LOOKS);
      }
      wire.send(Kind.SIGNAL, "");
      Thread.sleep(Exit.TO_CLEAN_UP);
      Runtime.getRuntime().halt(cutShort("Interrupted, and the worker did not stop in time."));
    }
  }

  /** Each stream has a thread, since a full pipe must hold up nothing else. */
  private final class Pump extends Helper {
    final BlockingQueue<Message> queue = new LinkedBlockingQueue<>();
    private final FileDescriptor stream;

    Pump(FileDescriptor stream) {
      this.stream = stream;
    }

    @Override
    void work() throws IOException, InterruptedException {
      OutputStream out = Pipes.output(stream);
      while (true) {
        Message message = queue.take();
        String error = "";
        try {
          out.write(message.bytes);
        } catch (IOException e) {
          error = FileErrors.reason(e);
        }
        wire.send(message.kind, error);
      }
    }
  }

  private final class Feeder extends Helper {
    @Override
    void work() throws IOException {
      String error = "";
      try {
        Pipes.copyInput(
            new BlockOutput() {
              @Override
              protected void write(ByteBuffer bytes) throws IOException {
                wire.send(Kind.INPUT, bytes);
              }
            });
      } catch (IOException e) {
        error = FileErrors.reason(e);
      }
      wire.send(Kind.READ, error);
    }
  }
}
