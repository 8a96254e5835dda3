package dev.permacode.server.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.Member;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SeatsTest {
  private static List<Member> inRacks(int firstId, String racks) {
    return IntStream.range(0, racks.length())
        .mapToObj(
            i ->
                new Member(
                    firstId + i, new Address("n", firstId + i), racks.substring(i, i + 1), false))
        .toList();
  }

  @Test
  void aVoteGoesToTheRackWithTheFewest() {
    assertThat(Seats.choose(inRacks(0, "aabb"), inRacks(4, "abc"), _ -> 0).map(Member::rack))
        .hasValue("c");
    assertThat(Seats.choose(inRacks(0, "aabc"), inRacks(4, "aab"), _ -> 0).map(Member::rack))
        .hasValue("b");
  }

  @Test
  void aNodeThatFailedToTakeTheVoteGivesWayWithinItsRack() {
    assertThat(
            Seats.choose(inRacks(0, "ab"), inRacks(2, "cc"), member -> member.id() == 2 ? 1 : 0)
                .map(Member::id))
        .hasValue(3);
  }
}
