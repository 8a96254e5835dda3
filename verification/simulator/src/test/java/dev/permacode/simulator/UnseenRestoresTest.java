package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.SimWitness;
import dev.permacode.simulator.world.Drive;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * Nothing that runs or can be read remembers the code of "banana". Each story has a harmless twin
 * with the same files and requests, which journal/bugs/nothing-remembers-the-lost-codes.md names.
 */
class UnseenRestoresTest {
  private static final class Story extends OperatedCluster {
    final List<Drive.Image> old;
    final Map<String, byte[]> oldWitness;

    Story(boolean witnessLasts) {
      super(new Scene(1, 4, 3, 1, 1 << 30, witnessLasts));
      load(IDS, "apple");
      scene.world.runFor(A_WHILE);
      old = scene.copyDisks();
      oldWitness = Map.copyOf(cluster.witness.files());
      assertThat(load(IDS, "banana")).isEqualTo(2);
    }

    void assertItsCodeIsGivenAgain() {
      CompletableFuture<Long> cherry =
          scene.finish(scene.new Client().start(it -> load(it, IDS, "cherry")));
      assertThat(cherry).isCompletedWithValue(2L);
    }

    void startAfresh() {
      restore(Collections.nCopies(4, Drive.Image.EMPTY));
      run(it -> it.init(""));
      scene.world.runFor(A_WHILE);
      create(IDS);
      load(IDS, "apple");
    }
  }

  @Test
  void everyDiskGoesBackWithNoWitness() {
    Story story = new Story(false);
    story.restore(story.old);

    story.assertItsCodeIsGivenAgain();
  }

  @Test
  void theOnlyNodeThatKnowsBetterIsDown() {
    Story story = new Story(false);
    story.scene.host(3).losePower();
    List.of(0, 1, 2).forEach(each -> story.scene.host(each).stopWith(story.old.get(each)));
    story.cluster.hosts().subList(0, 3).forEach(Host::startIfDown);

    story.assertItsCodeIsGivenAgain();
  }

  @Test
  void theWitnessGoesBackToo() {
    Story story = new Story(true);
    story.cluster.witness.files().clear();
    story.cluster.witness.files().putAll(story.oldWitness);
    story.restore(story.old);

    story.assertItsCodeIsGivenAgain();
  }

  @Test
  void theOperatorNamesTooLowACodeWithNoWitness() {
    Story story = new Story(false);
    story.restore(story.old.stream().map(Drive.Image::copied).toList());
    story.call(it -> it.resume(Story.IDS, 1));

    story.assertItsCodeIsGivenAgain();
  }

  @Test
  void initIsRunOnEmptiedSeedsWithNoWitness() {
    Story story = new Story(false);
    story.startAfresh();

    story.assertItsCodeIsGivenAgain();
  }

  @Test
  void orWithAnEmptyFolderInItsPlace() {
    Story story = new Story(true);
    story.cluster.witness.setHealth(SimWitness.Health.UNMOUNTED);
    story.startAfresh();

    story.assertItsCodeIsGivenAgain();
  }
}
