package dev.permacode.core.env;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BudgetTest {
  @Test
  void aLeaseTakesAllOrNothingAndIsGivenBackOnce() {
    Budget budget = new Budget(10);
    Budget.Lease one = budget.lease();
    Budget.Lease other = budget.lease();
    assertThat(one.grow(7)).isTrue();
    assertThat(other.grow(4)).isFalse();
    assertThat(other.grow(3)).isTrue();
    one.close();
    one.close();
    assertThat(one.grow(1)).isFalse();
    assertThat(budget.freeBytes()).isEqualTo(7);
  }

  @Test
  void racingLeasesNeverOverdraw() {
    Budget budget = new Budget(50_000);
    assertThat(IntStream.range(0, 100_000).parallel().filter(i -> budget.lease().grow(1)).count())
        .isEqualTo(50_000);
  }
}
