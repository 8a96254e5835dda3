package dev.permacode.bench.data;

import dev.permacode.bench.Parallel;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One writer's files: every {@code parts}-th, starting with file {@code part}. */
public record Share(int part, int parts) {
  public static final Share ALL = new Share(0, 1);

  public static Share parse(String text) {
    Matcher words = Pattern.compile("(\\d{1,6})/(\\d{1,6})").matcher(text);
    if (!words.matches() || Integer.parseInt(words.group(1)) >= Integer.parseInt(words.group(2))) {
      throw new IllegalArgumentException("it must be I/N with I below N, such as 0/250");
    }
    return new Share(Integer.parseInt(words.group(1)), Integer.parseInt(words.group(2)));
  }

  public boolean has(int file) {
    return file % parts == part;
  }

  /** Runs a task for each of the share's files, on all cores. */
  public void forEachFile(Rows rows, Parallel.Task task) {
    Parallel.onAllCores(
        Math.ceilDiv(rows.files() - part, parts), index -> task.run(part + index * parts));
  }

  @Override
  public String toString() {
    return part + "/" + parts;
  }
}
