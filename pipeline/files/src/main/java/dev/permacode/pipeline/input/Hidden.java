package dev.permacode.pipeline.input;

/** What to do with data whose file or folder name starts with a dot or an underscore. */
public enum Hidden {
  REFUSE,
  SKIP,
  READ
}
