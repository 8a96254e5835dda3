package dev.permacode.faults.clients;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;

/** Client threads. One that fails or never ends is put on record. */
public final class ClientThreads implements AutoCloseable {
  private final Recorder recorder;
  private final List<Thread> threads = new ArrayList<>();

  public ClientThreads(Recorder recorder) {
    this.recorder = recorder;
  }

  public void start(Runnable work) {
    threads.add(
        Thread.ofPlatform()
            .daemon()
            .uncaughtExceptionHandler(
                (_, failure) -> recorder.expect("a client does not crash", false, trace(failure)))
            .start(work));
  }

  public static String trace(Throwable failure) {
    StringWriter text = new StringWriter();
    failure.printStackTrace(new PrintWriter(text));
    return text.toString();
  }

  /** Waits for them all. */
  @Override
  public void close() {
    for (Thread thread : threads) {
      if (!Waits.forEnd(thread, Recorder.PATIENCE.multipliedBy(3))) {
        recorder.expect("a client's call returns", false, List.of(thread.getStackTrace()));
      }
    }
    threads.clear();
  }
}
