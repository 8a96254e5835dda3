package dev.permacode.consensus;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Who sits in each of the Raft group's seats, and in which catalog.
 *
 * <p>Raft's own membership never changes. A replacement takes over a seat as that voter with an
 * empty disk, so the rejoin gate makes it safe: it cannot vote until every other voter has answered
 * under the new roster, and each of those refuses the old holder from then on. Seats only move
 * forward, so rosters merge without consensus, and a voter can be replaced while there is no
 * leader.
 *
 * @param cluster the catalog's random identity, or 0 until it is known
 */
record Roster(long cluster, List<Seat> seats) {
  static final int NO_SEAT = -1;
  private static final int MAX_SEATS = 9;

  /**
   * @param generation how often the seat has changed hands; at 0 its address comes from the seeds
   * @param moves how often this holder has restarted at a new address
   */
  record Seat(int generation, int moves, Address address) {
    private static final Comparator<Seat> SUCCESSION =
        Comparator.comparingInt(Seat::generation)
            .thenComparingInt(Seat::moves)
            .thenComparing(seat -> seat.address().toString());

    boolean isSeed() {
      return generation == 0;
    }
  }

  Roster {
    if (seats.isEmpty() || seats.size() > MAX_SEATS) {
      throw PermacodeException.invalid("A catalog has 1 to " + MAX_SEATS + " voters.");
    }
  }

  static Roster ofSeeds(List<Address> seeds) {
    return new Roster(0, seeds.stream().map(seed -> new Seat(0, 0, seed)).toList());
  }

  int size() {
    return seats.size();
  }

  int majority() {
    return size() / 2 + 1;
  }

  Address address(int seat) {
    return seats.get(seat).address();
  }

  List<Address> addresses() {
    return seats.stream().map(Seat::address).toList();
  }

  int seatOf(Address node) {
    return addresses().indexOf(node);
  }

  List<Integer> seatsBut(int seat) {
    return IntStream.range(0, size()).filter(other -> other != seat).boxed().toList();
  }

  boolean sameHolder(int seat, Roster other) {
    return seat >= 0 && seat < size() && seats.get(seat).equals(other.seats.get(seat));
  }

  Roster inCluster(long identity) {
    return new Roster(identity, seats);
  }

  Roster replacing(int seat, Address replacement) {
    return with(seat, new Seat(seats.get(seat).generation() + 1, 0, replacement));
  }

  /** This stored roster for a node that was at {@code before}, and now has these seeds. */
  Roster restarted(Address before, Address now, List<Address> seeds) {
    Roster result = this;
    for (int seat = 0; seat < size(); seat++) {
      Seat held = seats.get(seat);
      if (held.isSeed()) {
        result = result.with(seat, new Seat(0, 0, seeds.get(seat)));
      } else if (held.address().equals(before) && !before.equals(now)) {
        result = result.with(seat, new Seat(held.generation(), held.moves() + 1, now));
      }
    }
    return result;
  }

  /** Whether both come from the same seeds, as far as seeds still hold seats. */
  boolean sameSeeds(Roster other) {
    return size() == other.size()
        && IntStream.range(0, size())
            .allMatch(
                seat ->
                    !seats.get(seat).isSeed()
                        || !other.seats.get(seat).isSeed()
                        || sameHolder(seat, other));
  }

  /** Takes the later holder of each seat, unless the other roster is another catalog's. */
  Roster merge(Roster other) {
    if (!sameSeeds(other) || (cluster != 0 && cluster != other.cluster)) {
      return this;
    }
    Roster result = this;
    for (int seat = 0; seat < size(); seat++) {
      if (Seat.SUCCESSION.compare(other.seats.get(seat), seats.get(seat)) > 0) {
        result = result.with(seat, other.seats.get(seat)).inCluster(other.cluster);
      }
    }
    return result;
  }

  private Roster with(int seat, Seat holder) {
    List<Seat> changed = new ArrayList<>(seats);
    changed.set(seat, holder);
    return new Roster(cluster, List.copyOf(changed));
  }

  void write(DataOutputStream out) throws IOException {
    out.writeLong(cluster);
    out.writeByte(size());
    for (Seat seat : seats) {
      out.writeInt(seat.generation());
      out.writeInt(seat.moves());
      out.writeUTF(seat.address().host());
      out.writeInt(seat.address().port());
    }
  }

  static Roster read(DataInputStream in) throws IOException {
    long cluster = in.readLong();
    List<Seat> seats = new ArrayList<>();
    for (int left = in.readUnsignedByte(); left > 0; left--) {
      seats.add(new Seat(in.readInt(), in.readInt(), new Address(in.readUTF(), in.readInt())));
    }
    return new Roster(cluster, List.copyOf(seats));
  }
}
