package dev.permacode.bench.check;

import static dev.permacode.bench.data.Permutation.random;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.data.Input;
import dev.permacode.bench.data.Rows;
import dev.permacode.bench.data.Share;
import dev.permacode.bench.data.Traffic;
import dev.permacode.bench.data.Traffic.Arrivals;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;

/**
 * Checks an hour that is spread over machines, without moving rows between them. An id belongs to
 * the share in which it arrives, and that share keeps its code. Each share gives a residue, and the
 * residues add up to zero only if every row has its owner's code and the new codes fill exactly the
 * next range.
 */
public final class ShareCheck {
  private static final long NOT_OURS = 0;

  private final Share share;
  private final Path ledger;
  private final List<Load> loads = new ArrayList<>();
  private final long[] firstIds;

  /** A load, with the codes of our files of it in row order. */
  private record Load(Arrivals arrivals, MemorySegment[] codes) {}

  public ShareCheck(Traffic traffic, long baseSize, int hour, int rival, Share share, Path ledger)
      throws IOException {
    this.share = share;
    this.ledger = Files.createDirectories(ledger);
    for (int earlier = 0; earlier < (rival == 0 ? hour : hour + 1); earlier++) {
      loads.add(map(traffic.numberedHour(baseSize, earlier, 0), earlier + "-0", true));
    }
    loads.add(map(traffic.numberedHour(baseSize, hour, rival), hour + "-" + rival, false));
    firstIds = loads.stream().mapToLong(load -> load.arrivals().firstId()).toArray();
  }

  private Load map(Arrivals arrivals, String name, boolean checkedBefore) throws IOException {
    Rows rows = arrivals.rows();
    MemorySegment[] codes = new MemorySegment[rows.files()];
    for (int file = share.part(); file < rows.files(); file += share.parts()) {
      Path path = ledger.resolve("hour-" + name + "-file-" + file);
      if (checkedBefore && !Files.exists(path)) {
        throw new BenchException(path + " is missing. Check the earlier hours first.");
      }
      try (FileChannel channel = FileChannel.open(path, CREATE, READ, WRITE)) {
        long bytes = rows.count(file) * Long.BYTES;
        codes[file] = channel.map(FileChannel.MapMode.READ_WRITE, 0, bytes, Arena.ofAuto());
      }
    }
    return new Load(arrivals, codes);
  }

  public long residue(Input output) throws IOException {
    Arrivals hour = loads.getLast().arrivals();
    Rows rows = hour.rows();
    LongAdder residue = new LongAdder();
    MemorySegment[] codes = loads.getLast().codes();
    boolean isBase = loads.size() == 1;
    Outputs.inOrder(
        output,
        share,
        Input.CODE_COLUMN,
        (file, row, cell) -> {
          long id = rows.id(file, row);
          long code = cell.number();
          if (code <= NOT_OURS) {
            throw new BenchException(code + " is not a code.");
          }
          codes[file].setAtIndex(JAVA_LONG, row, code);
          boolean arrives =
              id >= hour.firstId()
                  && hour.rowOfId().applyAsLong(id) == rows.fileStarts()[file] + row;
          // The base has no id twice, so there no share need walk the others' rows.
          residue.add((arrives ? strayFromRange(id, code) : 0) + (isBase ? 0 : pair(id, code)));
        });
    share.forEachFile(rows, file -> codes[file].force());
    if (!isBase) {
      LongStream allRows = LongStream.range(0, rows.count()).parallel().map(hour.unshuffled());
      residue.add(-allRows.map(id -> pair(id, ourCode(id))).sum());
    }
    return residue.sum();
  }

  /** Ids count from 0 as codes do from 1, so the new ids, plus one, are the range to fill. */
  private static long strayFromRange(long id, long code) {
    return pair(-1, code) - pair(-1, id + 1);
  }

  /** The code that this share kept for an id, or 0 if the id is another share's. */
  public long ourCode(long id) {
    Load load = loadOf(id);
    Rows rows = load.arrivals().rows();
    long row = load.arrivals().rowOfId().applyAsLong(id);
    int file = rows.fileOf(row);
    return share.has(file)
        ? load.codes()[file].getAtIndex(JAVA_LONG, row - rows.fileStarts()[file])
        : NOT_OURS;
  }

  private Load loadOf(long id) {
    if (id < loads.getFirst().arrivals().rows().idLimit()) {
      return loads.getFirst();
    }
    int found = Arrays.binarySearch(firstIds, id);
    return loads.get(found < 0 ? -found - 2 : found);
  }

  private static long pair(long id, long code) {
    return code == NOT_OURS ? 0 : random(random(0, id), code);
  }
}
