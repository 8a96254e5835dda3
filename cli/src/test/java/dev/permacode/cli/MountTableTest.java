package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.local.MountTable;
import dev.permacode.server.witness.LocationStore;
import dev.permacode.server.witness.Witness;
import dev.permacode.store.LocalFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MountTableTest {
  @Test
  void anEmptyMountPointIsNoPlaceToFoundACluster(@TempDir Path folder) throws Exception {
    Path share = Files.createDirectory(folder.toRealPath().resolve("a share"));
    String root = "/dev/sda1 / ext4 rw 0 0\n";
    String line = "nas:/witness\t" + share.toString().replace(" ", "\\040") + " nfs rw 0 0\n";
    Path wanted = Files.writeString(folder.resolve("fstab"), root + "\n#" + line);
    Path mounted = Files.writeString(folder.resolve("mounts"), root);
    MountTable table = new MountTable(wanted, mounted);
    Witness witness =
        Witness.named(new LocationStore(new LocalFile(share), () -> table.lacksMountOf(share)));
    assertThat(witness.doubtOnFounding()).isEmpty();

    Files.writeString(wanted, root + line);
    assertThat(witness.doubtOnFounding()).get().asString().contains("Mount it");

    Files.writeString(mounted, root + line);
    assertThat(witness.doubtOnFounding()).isEmpty();
  }
}
