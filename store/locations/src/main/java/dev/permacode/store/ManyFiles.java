package dev.permacode.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Asks one quick question of each file, on all cores if the files are many. */
public final class ManyFiles {
  private static final int MANY = 256;

  /** Null is no answer. */
  @FunctionalInterface
  public interface Question<T, R> {
    @Nullable R of(T file) throws IOException;
  }

  private ManyFiles() {}

  public static <T, R> Map<T, R> ask(Collection<T> files, Question<T, R> question)
      throws IOException {
    Map<T, R> answers = new ConcurrentHashMap<>(files.size());
    try {
      StreamSupport.stream(new ArrayList<>(files).spliterator(), files.size() >= MANY)
          .forEach(
              file -> {
                try {
                  R answer = question.of(file);
                  if (answer != null) {
                    answers.put(file, answer);
                  }
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              });
    } catch (UncheckedIOException e) {
      throw Objects.requireNonNull(e.getCause());
    }
    return answers;
  }
}
