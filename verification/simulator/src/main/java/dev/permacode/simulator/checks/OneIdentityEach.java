package dev.permacode.simulator.checks;

import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.storage.StoredFile;

/** R10. A folder's id never changes, and only a node whose id another folder has is refused. */
final class OneIdentityEach extends Check {
  OneIdentityEach(Cluster cluster) {
    super(cluster);
  }

  @Override
  public void disk(SimProcess process, String operation, String file) {
    if (operation.equals("rename") && file.endsWith(" " + Autopsy.IDENTITY)) {
      Drive.Image disk = cluster.host(process.name()).orElseThrow().drive().currentImage();
      int was = Autopsy.memberIn(disk, Autopsy.IDENTITY);
      int next = Autopsy.memberIn(disk, Autopsy.IDENTITY + StoredFile.UNFINISHED);
      require(
          was < 0 || next < 0 || was == next,
          () -> "the folder of member %d becomes that of %d".formatted(was, next));
    }
  }

  @Override
  public void refused(Host host) {
    int member = Autopsy.memberOn(host);
    require(
        cluster.hosts().stream().filter(each -> Autopsy.memberOn(each) == member).count() > 1,
        () -> host.name() + " is refused, though no other folder is member " + member);
    cluster.coverage.reach(Case.R10_COPIED_FOLDER_REFUSED);
  }
}
