package dev.permacode.backup;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * A list of a manifest that is being made. It goes to files, a page at a time, unless all of it
 * fits one page.
 *
 * @param <T> an item
 * @param <F> what the manifest says of a file
 */
final class PagedList<T, F> {
  private final ToLongFunction<T> weight;
  private final long pageWeight;
  private final Function<List<T>, F> write;
  private final List<F> files = new ArrayList<>();
  private List<T> page = new ArrayList<>();
  private long weightOfPage;

  PagedList(ToLongFunction<T> weight, long pageWeight, Function<List<T>, F> write) {
    this.weight = weight;
    this.pageWeight = pageWeight;
    this.write = write;
  }

  void add(T item) {
    long its = weight.applyAsLong(item);
    if (weightOfPage + its > pageWeight) {
      endPage();
    }
    page.add(item);
    weightOfPage += its;
  }

  /** Adds the items of a file that is already there. */
  void addFile(F file) {
    endPage();
    files.add(file);
  }

  void endPage() {
    if (!page.isEmpty()) {
      files.add(write.apply(page));
      page = new ArrayList<>();
      weightOfPage = 0;
    }
  }

  /** Ends the list, and returns the items that are in no file. */
  List<T> finish() {
    if (!files.isEmpty()) {
      endPage();
    }
    return page;
  }

  List<F> files() {
    return files;
  }
}
