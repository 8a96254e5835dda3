package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.RowStream;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A read error may pass, so a file that can't be read is kept while it may hold a version. */
class UnreadableFileTest {
  private final Scene scene = new Scene(1, 3, 2, 1 << 30);
  private final Scene.Client client = scene.new Client();

  @Test
  void itStaysWhileTheLoadThatWroteItIsOpen() {
    var ids = client.open();
    client.call(_ -> scene.load(ids));
    scene.world.runFor(Duration.ofSeconds(5));
    Host leader = scene.cluster.leader().orElseThrow();
    Host host = scene.host(leader == scene.host(0) ? 1 : 0);
    List<String> before = host.drive().packs();

    Load load = client.call(_ -> ids.begin(LoadOptions.defaults()));
    client.call(
        _ -> {
          RowStream stream = load.newStream();
          stream.add(Strings.of(List.of("ann", "bob", "cy", "dee")));
          stream.end();
          return load.prepare();
        });
    scene.world.runFor(Duration.ofSeconds(1));
    List<String> staged = new ArrayList<>(host.drive().packs());
    staged.removeAll(before);
    assertThat(staged).isNotEmpty();

    host.process().kill();
    staged.forEach(host.drive()::failReadsOf);
    host.startIfDown();
    scene.world.runFor(Duration.ofSeconds(10));

    assertThat(host.drive().packs()).containsAll(staged);
    assertThat(client.<Long>call(_ -> load.commit().added())).isEqualTo(4);
  }
}
