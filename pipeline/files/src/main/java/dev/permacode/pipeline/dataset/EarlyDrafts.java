package dev.permacode.pipeline.dataset;

import dev.permacode.pipeline.support.Background;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Drafts that are begun before their load's commit, so that the store works while the values are
 * read and joined. Each stops where it first needs a code, and so none holds one too soon (R2).
 */
public final class EarlyDrafts implements AutoCloseable {

  private final CompletableFuture<List<String>> marks = new CompletableFuture<>();
  private final Background writing;
  private List<Draft.Written> written = List.of();

  public EarlyDrafts(Parallel.Mapping<Supplier<List<String>>, List<Draft.Written>> write) {
    writing = new Background(() -> written = write.apply(marks::join));
  }

  public List<Draft.Written> finish(List<String> committed)
      throws IOException, InterruptedException {
    marks.complete(committed);
    writing.await();
    return written;
  }

  /** Those that are unfinished remove themselves. */
  @Override
  public void close() {
    marks.cancel(false);
    writing.close();
  }
}
