package dev.permacode.simulator.checks;

import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.PackedCodes;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Ledger;
import dev.permacode.simulator.world.SimProcess;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Promise 2. Every code that a node sends or a client is given is the one that the model predicts,
 * in a version that is already committed (R2).
 */
public final class OneCodeEach extends Check {
  private final Set<String> mayBeMissed = new HashSet<>();

  OneCodeEach(Cluster cluster, Ledger ledger) {
    super(cluster, ledger);
  }

  /** An offer's miss is only the first search's word, so a fault that is aimed at it may show. */
  public void allowFalseMissesInOffersOf(String value) {
    mayBeMissed.add(value);
  }

  @Override
  public void reply(SimProcess from, SimProcess to, Request<?> request, Reply reply) {
    if (reply instanceof Reply.Blocks(List<byte[]> answers)
        && request instanceof NodeRequest.Scoped<?> scoped
        && is(scoped.dictionary())) {
      switch (request) {
        case NodeRequest.Offer offer ->
            checkBlocks(
                from,
                offer.base(),
                offer.pieces().stream().map(NodeRequest.Piece::strings).toList(),
                answers,
                mayBeMissed);
        case NodeRequest.Encode encode ->
            checkBlocks(from, encode.at(), encode.blocks(), answers, Set.of());
        default -> {}
      }
    }
  }

  private void checkBlocks(
      SimProcess node, Head at, List<byte[]> blocks, List<byte[]> answers, Set<String> excused) {
    for (int block = 0; block < blocks.size(); block++) {
      Strings strings = PackedBlock.unpack(blocks.get(block));
      long[] codes = PackedCodes.unpack(answers.get(block), strings.count());
      for (int row = 0; row < codes.length; row++) {
        if (codes[row] != Codes.NONE || !excused.contains(strings.text(row))) {
          checkCode(node, at.version(), strings.text(row), codes[row]);
        }
      }
    }
  }

  public void checkRows(SimProcess client, long version, List<@Nullable String> rows, Codes codes) {
    require(
        rows.size() == codes.count(),
        () -> client.name() + " has " + codes.count() + " codes for " + rows.size() + " rows");
    for (int row = 0; row < rows.size(); row++) {
      checkCode(client, version, rows.get(row), codes.array()[row]);
    }
  }

  private void checkCode(SimProcess who, long version, @Nullable String value, long code) {
    require(
        version <= ledger.latest(),
        () -> who.name() + " has codes of version " + version + ", which is not committed");
    long expected = ledger.code(value, version);
    require(
        code == expected,
        () ->
            "%s says that '%.40s' has code %d in version %d, and the model says %d"
                .formatted(who.name(), value, code, version, expected));
  }
}
