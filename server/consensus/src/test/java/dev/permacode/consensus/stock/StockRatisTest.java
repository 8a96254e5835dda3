package dev.permacode.consensus.stock;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.HangingDisks;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** What stock Ratis does under the faults that the catalog must bear. Each name is a finding. */
@Isolated
class StockRatisTest {
  @TempDir Path root;
  private StockRatis ratis;
  private String leader;
  private String first;
  private String second;

  @BeforeEach
  void startThree() throws IOException {
    ratis = new StockRatis(root);
    ratis.start("abc", "abc");
    leader = ratis.leader();
    first = "abc".replace(leader, "").substring(0, 1);
    second = "abc".replace(leader, "").substring(1);
    assertThat(ratis.commits(leader)).isTrue();
    assertThat(catchesUp(first) && catchesUp(second)).isTrue();
  }

  @AfterEach
  void stop() throws IOException {
    ratis.stopAll();
  }

  private long flushed(String name) {
    return ratis.of(name).getRaftLog().getFlushIndex();
  }

  private boolean catchesUp(String name) {
    return StockRatis.within(5, () -> flushed(name) >= flushed(leader));
  }

  private void failNextSegment(String name) throws IOException {
    Files.createSymbolicLink(
        ratis.log(name).resolve("log_inprogress_" + (flushed(name) + 1)), root.resolve("no/file"));
  }

  private void restart(String name) throws IOException {
    ratis.stop(name);
    ratis.start(name, "abc");
    assertThat(ratis.commits(leader) && catchesUp(name)).isTrue();
  }

  @Test
  void byDefaultAnEntryWhoseWriteFailedIsNotAcknowledged() throws IOException {
    ratis.cutOff.add(second);
    failNextSegment(first);
    assertThat(ratis.commits(leader)).isFalse();
    assertThat(ratis.toldOfFailure).contains(first);
  }

  @Test
  void byDefaultAnAppendThatOverlapsALateOneIsAcknowledgedUnwritten() throws IOException {
    HangingDisks disks = new HangingDisks();
    try {
      restart(first);
      long held = flushed(first);
      ratis.cutOff.add(first);
      assertThat(ratis.commits(leader)).isTrue();
      assertThat(ratis.commits(leader)).isTrue();
      RaftLog log = ratis.of(leader).getRaftLog();
      AppendEntriesRequestProto late =
          ratis.appends.reversed().stream()
              .filter(sent -> sent.getServerRequest().getReplyId().toStringUtf8().equals(first))
              .findFirst()
              .orElseThrow()
              .toBuilder()
              .setPreviousLog(log.getTermIndex(held).toProto())
              .clearEntries()
              .addEntries(log.get(held + 1))
              .build();
      disks.hang(first);
      RaftServer follower = ratis.of(first).getRaftServer();
      var _ = follower.appendEntriesAsync(late);
      var reply =
          follower.appendEntriesAsync(late.toBuilder().addEntries(log.get(held + 2)).build());
      disks.close();
      assertThat(reply.join().getMatchIndex()).isEqualTo(held + 2);
      assertThat(catchesUp(first)).isFalse();
    } finally {
      disks.close();
    }
  }

  @Test
  void withThatSettingOffAnEntryWhoseWriteFailedIsAcknowledged() throws IOException {
    ratis.composesAppends = false;
    restart(first);
    ratis.cutOff.add(second);
    failNextSegment(first);
    assertThat(ratis.commits(leader)).isTrue();
    assertThat(flushed(first)).isLessThan(flushed(leader));
  }

  @Test
  void itIsNotIfTheServerIsSilencedWhenRatisTellsOfTheFailure() throws IOException {
    ratis.composesAppends = false;
    ratis.heedsFailures = true;
    restart(first);
    ratis.cutOff.add(second);
    failNextSegment(first);
    assertThat(ratis.commits(leader)).isFalse();
    assertThat(ratis.toldOfFailure).contains(first);
  }

  @Test
  void aTermWhoseWriteFailedIsNeverWrittenAndNobodyIsTold() throws IOException {
    ratis.heedsFailures = true;
    ratis.cutOff.add(first);
    ratis.stop(leader);
    ratis.start(leader, "abc");
    leader = ratis.leader();
    long term = ratis.of(leader).getInfo().getCurrentTerm();
    Path obstacle = Files.createDirectory(ratis.log(first).resolve("raft-meta.tmp"));
    ratis.cutOff.clear();
    StockRatis.within(5, () -> ratis.of(first).getInfo().getCurrentTerm() == term);
    Files.deleteIfExists(obstacle);
    assertThat(ratis.commits(leader) && catchesUp(first)).isTrue();
    assertThat(ratis.log(first).resolve("raft-meta")).content().doesNotContain("term=" + term);
    assertThat(ratis.toldOfFailure).isEmpty();
  }

  private void rollBack(String name) throws IOException {
    ratis.copy(name, "old");
    for (int i = 0; i < 5; i++) {
      assertThat(ratis.commits(leader)).isTrue();
    }
    assertThat(catchesUp(name)).isTrue();
    ratis.stop(name);
    ratis.copy("old", name);
    ratis.start(name, "abc");
  }

  @Test
  void aRolledBackFollowerIsNotRefilledByAnIdleLeader() throws IOException {
    rollBack(first);
    assertThat(catchesUp(first)).isFalse();
  }

  @Test
  void aRolledBackFollowerIsRefilledByABusyLeader() throws IOException {
    rollBack(first);
    assertThat(ratis.commits(leader)).isTrue();
    assertThat(catchesUp(first)).isTrue();
  }

  @Test
  void oneOldDiskBringsBackAnOldConfigurationAndASecondLeader() throws IOException {
    ratis.copy(first, "old");
    ratis.stop(second);
    ratis.start("d", "");
    assertThat(ratis.configures(leader, leader + first + "d")).isTrue();
    assertThat(ratis.commits(leader)).isTrue();
    long confirmed = flushed(leader);
    ratis.stop(first);
    ratis.copy("old", first);
    ratis.cutOff.addAll(List.of(leader, "d"));
    ratis.start(first + second, "abc");
    String rival = ratis.leader();
    assertThat(ratis.commits(rival)).isTrue();
    assertThat(flushed(rival)).isLessThan(confirmed);
  }

  @Test
  void theConfigurationCannotChangeWithoutALeader() throws IOException {
    ratis.stop(leader);
    ratis.stop(second);
    assertThat(ratis.configures(first, first)).isFalse();
  }

  @Test
  void lateAppendsThatOverlapNoneInFlightDoNoHarm() throws IOException {
    for (int i = 0; i < 5; i++) {
      assertThat(ratis.commits(leader)).isTrue();
    }
    assertThat(catchesUp(first)).isTrue();
    for (AppendEntriesRequestProto late : List.copyOf(ratis.appends).reversed()) {
      var _ = ratis.appendEntries(late);
    }
    assertThat(flushed(first)).isEqualTo(flushed(leader));
    assertThat(ratis.commits(leader)).isTrue();
  }
}
