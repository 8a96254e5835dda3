package dev.permacode.simulator.cluster;

import static dev.permacode.simulator.cluster.TraceText.describe;

import dev.permacode.consensus.RaftConsensus;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.wire.Codec;
import dev.permacode.simulator.world.Network;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.World;
import java.util.List;

/** Decodes each message for the observers and the trace. */
public final class Wiretap implements Network.Tap {
  private final World world;
  private final List<Observer> observers;

  Wiretap(World world, List<Observer> observers) {
    this.world = world;
    this.observers = observers;
  }

  @Override
  public void request(SimProcess from, SimProcess to, byte[] bytes) {
    if (bytes[0] == RaftConsensus.SERVICE) {
      return;
    }
    Request<?> request = Envelope.decode(bytes).request();
    if (!isPulse(request)) {
      world.log(from.name(), () -> "-> " + to.name() + " " + describe(request));
    }
    observers.forEach(observer -> observer.request(from, to, meant(request)));
    if (request instanceof NodeRequest.Merged merged) {
      merged.requests().forEach(each -> observers.forEach(o -> o.request(from, to, each)));
    }
  }

  @Override
  public void reply(SimProcess from, SimProcess to, byte[] requestBytes, byte[] bytes) {
    if (requestBytes[0] == RaftConsensus.SERVICE) {
      return;
    }
    Request<?> request = Envelope.decode(requestBytes).request();
    Reply reply = Codec.decode(Reply.class, bytes);
    if (!isPulse(request)) {
      String asked = request.getClass().getSimpleName();
      world.log(to.name(), () -> "<- " + from.name() + " " + asked + ": " + describe(reply));
    }
    observers.forEach(observer -> observer.reply(from, to, meant(request), reply));
    if (request instanceof NodeRequest.Merged merged && reply instanceof Reply.Blocks replies) {
      for (int i = 0; i < replies.blocks().size(); i++) {
        Request<?> each = merged.requests().get(i);
        Reply own = Codec.decode(Reply.class, replies.blocks().get(i));
        observers.forEach(observer -> observer.reply(from, to, each, own));
      }
    }
  }

  /** The name of a request, with that of any that it carries for a relay. */
  public static String kindOf(byte[] request) {
    return request[0] == RaftConsensus.SERVICE
        ? "the log's " + RaftConsensus.kindOf(request)
        : kindOf(Envelope.decode(request));
  }

  private static String kindOf(Envelope envelope) {
    return envelope.request() instanceof NodeRequest.Forward<?>
            && envelope.node() == Envelope.ANY_NODE
        ? "Forward to the leader"
        : kindOf(envelope.request());
  }

  private static String kindOf(Request<?> request) {
    String name = request.getClass().getSimpleName();
    return switch (request) {
      case NodeRequest.Forward<?> forward -> name + " " + kindOf(forward.request());
      case NodeRequest.Distribute order -> name + " " + kindOf(order.request());
      default -> name;
    };
  }

  /** What is asked through a relay is checked as if it were asked of the catalog. */
  private static Request<?> meant(Request<?> request) {
    return request instanceof NodeRequest.Forward<?> forward ? forward.request() : request;
  }

  private static boolean isPulse(Request<?> request) {
    return request instanceof NodeRequest.Pulse
        || (request instanceof NodeRequest.Distribute order && isPulse(order.request()));
  }
}
