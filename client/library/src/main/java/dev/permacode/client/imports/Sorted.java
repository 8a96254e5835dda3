package dev.permacode.client.imports;

import dev.permacode.client.routing.Router;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.ImportPlan;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Routing;
import dev.permacode.core.strings.Label;
import dev.permacode.core.strings.LabelledBlock;
import dev.permacode.core.strings.PackedCodes;
import dev.permacode.core.strings.Packer;
import dev.permacode.core.strings.Strings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** An import's new pairs, checked, as the pieces of one run. Each is labelled when it is sent. */
public final class Sorted {
  private static final int NO_BLOCK = -1;
  private static final int FRAME_BYTES = 1 << 20;

  private record Delivery(long attempt, Router.Route route) {}

  private final class Piece implements Router.Parcel {
    final int shard;
    final int number;
    final int block;
    boolean last;
    @Nullable Delivery delivery;

    Piece(int shard, int number, int block) {
      this.shard = shard;
      this.number = number;
      this.block = block;
    }

    @Override
    public int shard() {
      return shard;
    }

    @Override
    public int count() {
      return block == NO_BLOCK ? 0 : blocks.all.get(block).count();
    }

    long weight() {
      return block == NO_BLOCK ? 0 : Rows.weight(count(), blocks.all.get(block).plainBytes());
    }

    NodeRequest.Piece onWire() {
      return block == NO_BLOCK
          ? new NodeRequest.Piece(shard, number, last, Packer.pack(new Strings()), 0)
          : new NodeRequest.Piece(
              shard, number, last, labelled(block), blocks.all.get(block).places());
    }
  }

  public final long run;
  public final ImportPlan plan;

  private final Workspace workspace;
  private final Blocks blocks;
  private final Listing listing;
  private final List<Piece> pieces = new ArrayList<>();
  private final LongAdder sent = new LongAdder();

  Sorted(Workspace workspace, Head base, long size, Blocks blocks, Listing listing, long digest) {
    this.workspace = workspace;
    this.run = workspace.scheduler.randomLong();
    this.blocks = blocks;
    this.listing = listing;
    boolean hasGaps = size > base.size() + blocks.count();
    LongStream.Builder lastListed = LongStream.builder();
    for (int shard = 0, block = 0; shard < workspace.shardMap.spec.shards(); shard++) {
      int number = 0;
      while (block < blocks.all.size() && blocks.all.get(block).shard() == shard) {
        pieces.add(new Piece(shard, number++, block++));
      }
      if (number == 0) {
        pieces.add(new Piece(shard, 0, NO_BLOCK));
      } else if (hasGaps) {
        lastListed.add(
            block == blocks.all.size() ? size : listing.codeAt(blocks.firstRankOfBlock(block) - 1));
      }
      pieces.get(pieces.size() - 1).last = true;
    }

    this.plan = new ImportPlan(base, size, blocks.count(), digest, lastListed.build().toArray());
  }

  private byte[] labelled(int number) {
    ByValue.Block block = blocks.all.get(number);
    long firstRank = blocks.firstRankOfBlock(number);
    long firstPosition = plan.parent().size() + 1 + firstRank;
    long[] codes = PackedCodes.unpack(block.codes().get(), block.count());
    long[] listed = new long[codes.length];
    long[] targets = new long[codes.length];
    listing.read(firstRank, listed, targets);
    return LabelledBlock.of(
        block.strings().get(), i -> new Label(codes[i], listed[i] - firstPosition - i, targets[i]));
  }

  public long sent() {
    return sent.sum();
  }

  /** Sends the pieces that are not where this routing wants them. Returns whether any were. */
  public boolean sendAstray(Router router, long attempt, Routing routing) {
    List<Piece> astray =
        pieces.stream()
            .filter(
                piece ->
                    !new Delivery(attempt, Router.Route.to(routing.serverOf(piece.shard), routing))
                        .equals(piece.delivery))
            .toList();
    List<List<List<Piece>>> byServer =
        router.choice.byServer(astray, routing).values().stream().map(Sorted::inFrames).toList();
    // All nodes work at once. Each gets one shard after another, and stages it during the next.
    List<List<Piece>> frames = new ArrayList<>();
    int most = byServer.stream().mapToInt(List::size).max().orElse(0);
    for (int turn = 0; turn < most; turn++) {
      for (List<List<Piece>> own : byServer) {
        if (turn < own.size()) {
          frames.add(own.get(turn));
        }
      }
    }
    workspace.parallel(
        frames.size(), i -> router.deliver(frames.get(i), some -> offer(some, attempt)));
    return !frames.isEmpty();
  }

  private static List<List<Piece>> inFrames(List<Piece> pieces) {
    List<List<Piece>> frames = new ArrayList<>();
    long weight = FRAME_BYTES;
    for (Piece piece : pieces) {
      if (weight >= FRAME_BYTES) {
        frames.add(new ArrayList<>());
        weight = 0;
      }
      frames.get(frames.size() - 1).add(piece);
      weight += piece.weight();
    }
    return frames;
  }

  private Router.Shipment<Piece> offer(List<Piece> some, long attempt) {
    return new Router.Shipment<>(
        new NodeRequest.Offer(
            workspace.shardMap.spec.id(),
            attempt,
            run,
            plan.parent(),
            some.stream().map(Piece::onWire).toList()),
        (answers, route) -> {
          for (Piece piece : some) {
            sent.add(piece.delivery == null ? piece.count() : 0);
            piece.delivery = new Delivery(attempt, route);
          }
          return List.of();
        });
  }
}
