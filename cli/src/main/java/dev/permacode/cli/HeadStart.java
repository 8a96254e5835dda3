package dev.permacode.cli;

import dev.permacode.client.load.Rehearsal;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.pipeline.manifest.OutputFolder;
import dev.permacode.vectors.Vectors;
import java.nio.file.Path;

/**
 * Work for the cores that idle while a large load with no worker starts. Otherwise every core would
 * meet each loop before the compiler had. See journal/start-up.md.
 */
final class HeadStart {
  private HeadStart() {}

  static void begin() {
    String x = System.getProperty("x.head", "vrj");
    if (x.contains("v")) Vectors.useSoon();
    Scheduler threads = new SystemScheduler();
    if (x.contains("r")) threads.execute(() -> Rehearsal.run(threads, new LocalDisk(Path.of(""))));
    for (int i = 0; x.contains("m") && i < 12; i++) threads.execute(() -> Rehearsal.touch(Integer.getInteger("x.pages", 500)));
    if (x.contains("j")) threads.execute(OutputFolder::prepareJson);
  }
}
