package dev.permacode.bench.dense;

import dev.permacode.bench.data.Speller;
import dev.permacode.bench.data.Traffic;
import dev.permacode.bench.data.Workload;
import dev.permacode.core.strings.Strings;

/** What a rig's dictionary is forged with. Version v has the ids from v times {@code each} on. */
record Past(Workload workload, int nodes, int shards, int versions, int each) {
  long size() {
    return (long) versions * each;
  }

  int replicas() {
    return Math.min(3, nodes);
  }

  Strings spell(long[] ids) {
    Speller speller = new Traffic(workload, 1, 1, 1).speller();
    Strings strings = new Strings();
    for (long id : ids) {
      byte[] bytes = speller.spell(id);
      strings.add(bytes, 0, bytes.length);
    }
    return strings;
  }
}
