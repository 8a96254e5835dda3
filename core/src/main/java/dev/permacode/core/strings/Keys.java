package dev.permacode.core.strings;

/** Strings in packed form. They can be copied and compared for equality without being unpacked. */
public record Keys(Shapes shapes, Strings list) {
  private static final int MAX_SAMPLES = 256;

  /** Packs strings with shapes that are learnt from them. */
  public static Keys of(Strings strings) {
    int samples = Math.min(MAX_SAMPLES, ShapeLearner.MIN_SAMPLES + strings.count() / 32);
    Keys keys =
        new Keys(
            Shapes.learn(strings, samples), new Strings(strings.count(), strings.totalBytes() / 2));
    new KeyPacker(keys.shapes, strings.count()).pack(strings, 0, strings.count(), keys.list);
    keys.list.copyLabels(0, strings);
    return keys;
  }

  /** Adds one key's string to a list. */
  public void unpack(int index, Strings into) {
    shapes.unpack(list.bytes(), list.start(index), into);
  }

  /** Adds all of the strings to a list. */
  public void unpack(Strings into) {
    Kernels.Packing kernel = shapes.packingFor(list.count());
    if (kernel != null) {
      kernel.unpack(list, into);
    } else {
      KeyUnpacker.unpack(this, into);
    }
  }
}
