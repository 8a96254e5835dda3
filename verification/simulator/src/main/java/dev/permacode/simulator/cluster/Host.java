package dev.permacode.simulator.cluster;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.server.Node;
import dev.permacode.server.NodeOptions;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;

/** A machine that runs one production node. */
public final class Host {
  private final Cluster cluster;
  private final NodeOptions options;
  private Drive drive;
  private SimProcess process;
  private boolean retired;

  Host(Cluster cluster, NodeOptions options, Drive.Image disk) {
    this.cluster = cluster;
    this.options = options;
    this.drive = new Drive(cluster.world);
    drive.restore(disk);
    this.process = launch();
  }

  private SimProcess launch() {
    SimProcess launched = new SimProcess(cluster.world, name());
    launched.execute(() -> boot(launched));
    return launched;
  }

  private void boot(SimProcess launched) {
    try {
      Node node =
          new Node(
              options,
              launched,
              cluster.network.transportFor(launched),
              cluster.mount(drive, launched),
              machine -> cluster.log.join(address(), launched, machine));
      cluster.network.listen(address(), launched, node);
      node.start();
      launched.execute(() -> leave(launched.join(node.refusal())));
    } catch (PermacodeException diskError) {
      cluster.world.log(name(), () -> "can't start: " + diskError.getMessage());
      launched.kill();
    }
  }

  /** As the command exits, and the operator then takes the machine away. */
  private void leave(PermacodeException refusal) {
    cluster.world.log(name(), () -> "exits: " + refusal.getMessage());
    cluster.noteRefusal(this);
    retire();
  }

  public Address address() {
    return options.address();
  }

  public String name() {
    return address().host();
  }

  public boolean isVoter() {
    return options.isVoter();
  }

  public Drive drive() {
    return drive;
  }

  public SimProcess process() {
    return process;
  }

  public void startIfDown() {
    if (!process.isAlive() && !retired) {
      cluster.world.log(name(), () -> "starts");
      process = launch();
    }
  }

  /** Stops the node, and leaves its disk as in the image. */
  public void stopWith(Drive.Image image) {
    process.kill();
    drive.restore(image);
  }

  public void losePower() {
    stopWith(drive.imageAfterPowerLoss());
  }

  /** Stops both nodes, so that each comes back at the other's address. */
  public void swapDrivesWith(Host other) {
    process.kill();
    other.process.kill();
    Drive mine = drive;
    drive = other.drive;
    other.drive = mine;
  }

  public void retire() {
    retired = true;
    stopWith(Drive.Image.EMPTY);
  }

  public boolean isRetired() {
    return retired;
  }
}
