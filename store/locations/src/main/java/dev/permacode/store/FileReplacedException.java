package dev.permacode.store;

import java.nio.file.FileSystemException;

/** The version of a file that was being read is no longer there. */
public final class FileReplacedException extends FileSystemException {
  private static final long serialVersionUID = 1L;

  public FileReplacedException(Location file) {
    super(file.toString(), null, "it changed while it was being read");
  }
}
